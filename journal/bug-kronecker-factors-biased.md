# The mean of Kronecker factors beyond their range is biased

**Found by** a review of the suspected bugs, which reproduced it.

**Symptom.** The factors (10, 0, 0) and (0, 0, 1) with a range of 1 decode to a mean that is off by 2.25. The manual
promises an unbiased mean.

**Cause.** A factor beyond its range is scaled down as a whole, which lowers its weight in the mean. The parameters'
update is not affected, but its preconditioner is.

**Still open.** No fix was attempted. Clipping single elements can make a factor indefinite
([update-quantization.md](update-quantization.md)).

**Test** (an expected failure). `test_mean_of_kronecker_factors_beyond_their_range_is_unbiased` in
`tests/known_issues/test_planning.py`.
