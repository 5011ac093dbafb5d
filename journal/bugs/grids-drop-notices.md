# Grids and `orbital.run` printed no notice

**Found by** the independent test of the clients.

**Symptom.** `compare` reported results on two of three classes, without saying that it had skipped the third's files.

**Cause.** Only the single-run commands printed the notices, and a grid discarded its workers' output.

**Fix.** A grid prints each distinct notice of the settings that it validates, and what each successful run printed. `orbital.run` prints its notices to standard error.

**Cost.** None. A grid whose runs are all reused validates nothing, and prints no notice.

**Test.** `tests/cli/test_notices.py`.
