# A closed terminal changed the exit status to 120

- **Found by:** the independent tests at the start of the round.
- **Symptom:** a run whose terminal closed without SIGHUP wrote its results, but exited 120.
- **Cause:** Python's last flush of the standard streams failed with EIO.
- **Fix:** the streams discard their output if they are terminals and return EIO. Errors of files and pipes
  are still reported.
- **Cost:** none.
- **Test:** `tests/cli/test_extreme_conditions.py`.
