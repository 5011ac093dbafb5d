# Outputs looked edited after the cache was deleted

- **Found by:** the independent tests at the start of the round.
- **Symptom:** unedited results were moved to `previous-N-NAME`, and commands refused to replace their own
  output.
- **Cause:** only the cache recorded the hashes of the outputs.
- **Fix:** each output also carries its hash in an extended attribute. Where that is lost too, as in a plain
  copy, the file is still kept.
- **Cost:** one system call per output.
- **Test:** `tests/cli/test_extreme_conditions.py`.
