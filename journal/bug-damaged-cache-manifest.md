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
`tests/runs/test_cached_records.py`.
