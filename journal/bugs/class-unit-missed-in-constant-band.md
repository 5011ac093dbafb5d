# A class in its own unit was accepted if its first band was nearly constant

**Found by** the independent review of the reader fixes.

**Symptom.** EuroSAT in percent, with SeaLake as fractions, was accepted.

**Cause.** The quantization step was measured only in the first band, which needs 16 levels.

**Fix.** Each band is measured, and compared with the same band of other classes. Using only the band with the most levels would compare elevation on land with reflectance at sea.
Each of the 10 classes is now detected in the 13-band sample, and none of 216 sources in one unit is refused.

**Cost.** About 3 ms per 13-band image when a data set is prepared.

**Test.** `test_class_unit_is_detected_despite_a_constant_first_band` and the next one in `tests/datasets/test_mixed_units.py`.
