# Floating-point images in different units are mixed

**Found by** a review of the suspected bugs, which reproduced it.

**Symptom.** A source whose float32 images differ 10,000-fold in scale loads without an error.

**Cause.** `require_common_scale` compares only the integer images with the floating-point ones.

**First attempt.** The files declare no unit, so only their values could show it, and a dark scene has the same bytes as a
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
That rule was not added.

**Fix.** `datasets/units.py` refuses the common mix, normalized values beside digital numbers, on more evidence than a gap. At least a tenth of the
images lie within ±2, the others ten times above all of them, and the groups are 100 to 200,000 times apart. In addition, two classes have both
groups, or only the brighter group has whole numbers. `predict` applies the second test. Constant images and dark scenes with bright points are in
neither group. A run that has started still resumes.

On the same 20 images, with 15 selections of bands, it refused all 30 mixes with a divisor of 10,000 or 65,535, 12 of 15 with 255, and none of 90 sources in one unit.

**Cost.** A valid source with such groups in two classes, such as linear radiances by day and by night, is refused. Its dark images would get about
one of the 256 levels. Decibels are accepted.

**Second fix.** A sensor's values lie on a grid. A dark class has fewer levels of the same step, whereas another unit scales the step. A class is refused if its step is
90 times finer than another's, and its peak ten times lower. Powers of 2 do not count, since the step of float16 follows the magnitude. Of 150 sources
(15 selections of bands, and each of 10 classes in its own unit), these are refused:

| Other classes | The one class | Before | Now |
|---|---|---|---|
| Digital numbers | / 10,000 | 146 | 150 |
| Digital numbers | / 255 | 19 | 149 |
| / 10,000 | / 100 | 0 | 133 |
| x 0.3 | / 10,000 | 0 | 138 |

None of 180 sources in one unit is, including water in the near infrared. It costs one sort of a few thousand values per image.

**Still open.** Other mixes, such as a class in another unit whose values were resampled, and lie on no grid. Such a source has the bytes of a valid one with a dark class, so no rule can refuse only the former.
Linear radar backscatter is such a valid source: calm water near -30 dB and cities near +10 dB are 10,000 times apart, with continuous values and the same
relative speckle. Neither the ratio, nor the distribution's shape, nor the noise separates it from the expected failure's source.

**Test.** `tests/datasets/test_mixed_units.py`. The open case is an expected failure in `tests/known_issues/test_inputs.py`.
