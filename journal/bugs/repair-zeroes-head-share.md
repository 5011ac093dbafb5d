# The repair of corrupted updates removed the class shares of `head`

## Symptom
The independent test of the leads found it. With features of a norm below 1/16 and one class on each satellite, all 12 intact updates were "repaired". The accuracy after `head` was 0.100.

## Cause
That update is no gradient. Its bias row holds the class shares, and a share of 1 exceeded 16 times the norm of the rest.

## Fix
Turning the repair off would let one flipped bit ruin the solution. An intact update has an exact bound instead: a share is at most 1, and a mean at most the root of its second moment.
Only an update beyond that bound is tested for an outlier. It costs one maximum over the moments, in one round.

## Test
`test_class_share_that_dominates_small_features_is_not_repaired` in `tests/training/models/test_fine_tuning_stages.py`.
