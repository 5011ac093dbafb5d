# `check` fails a killed run that was finished early with a corrupt tile (open)

**Found by** the fault check.

**Symptom.** After SIGKILL, a corrupt tile and `resume --finish`, the summary counts the tile as missing, but `check` reports `final-store-incomplete`.
It is a false alarm. After SIGTERM on the in-process engine, the verdict is `incomplete`.

**Cause**, from reading the code. After a gap in the history, `check_final_store` ignores the damage that the final inventory shows. The same evidence
in a `Recovered` event makes the tiles unverified, but `--finish` restarts no satellite, so there is no such event.

**Not fixed.** `check` could report the tiles that the inventory lacks as unverified. That makes it accept more, so it needs an independent review.

**Test.** `test_check_accepts_a_counted_corrupt_tile_of_a_killed_and_finished_run` in `tests/known_issues/test_checker_verdicts.py` is expected to fail.
