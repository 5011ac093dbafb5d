# Extreme inputs gave tracebacks

- **Found by:** the independent tests at the start of the round.
- **Symptom:** a `start_time` in year 1 with a positive offset, `compare(seeds=3)`, and synthetic tiles of 512
  pixels under `ulimit -v`. A grid that starts on the last day of year 9999 had the same overflow.
- **Cause:** `OverflowError`, `TypeError` and `MemoryError` were not translated.
- **Fix:** each is an input error that names the key, with exit 2.
- **Cost:** none.
- **Test:** `tests/cli/test_extreme_conditions.py`.
