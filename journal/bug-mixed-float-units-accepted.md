# Floating-point images in different units are mixed

**Found by** a review of the suspected bugs, which reproduced it.

**Symptom.** A source whose float32 images differ 10,000-fold in scale loads without an error.

**Cause.** `require_common_scale` compares only the integer images with the floating-point ones.

**Still open.** The files declare no unit, so only their values could show it, and a dark scene has the same bytes as a
bright one in a larger unit. The attempt was to sort the images by their peak and to refuse the largest ratio between
neighbors above a limit. These are the ratios on 20 multispectral EuroSAT images, with every second one divided:

| Bands | Valid | Divided by 255 | Divided by 10,000 |
|---|---|---|---|
| All | 2.0 | 53 | 2,068 |
| Index 3 | 1.7 | 22 | 858 |
| Index 8 | 9.7 | 11 | 313 |
| Index 10 | 49 | 71 | 86 |

Valid data has larger gaps than some mixed data, so no limit separates them. The existing limit of 100 would detect three
of these eight mixes. It would also refuse a valid source with one nearly black image, and no conversion could satisfy it.
The rule was not added. The manual states what is detected.

**Test** (an expected failure). `test_float_images_in_different_units_are_refused` in
`tests/known_issues/test_inputs.py`.
