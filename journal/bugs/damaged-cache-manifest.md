# One flipped bit in a cache manifest made every later run violate P1

## Symptom
The independent test of the disks found it. `check` reported `checksum-sum-mismatch` for intact tiles.

## Cause
The hashes in the manifest covered the segments, but nothing covered the manifest's own checksum sums. The cached
forecasts and pilots had no hash either.

## Fix
All three go through `write_record` and `read_record` of `datasets/cache.py`, which store and verify a hash of the JSON.

## Cost
The segments of an existing cache are rendered once more.

## Test
The cache no longer has segments or their manifest: each run computes the checksum sums with its references.
`test_changed_digits_in_the_cache_change_no_result` in `tests/jobs/preview/test_forecasts.py` flips bits in the cached
forecast and pilot, and requires the same verdict and model. For the files that runs share,
`test_damage_that_keeps_the_size_and_time_does_not_reach_later_runs` in `tests/datasets/test_cache.py` does the like.
