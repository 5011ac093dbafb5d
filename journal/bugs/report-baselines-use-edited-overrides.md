# `report` forecast its baselines from an edited table

**Found by** the independent test of the clients.

**Symptom.** After an edit of `constellation.overrides`, the baseline `none` of an earlier run went from 12.3 s to 92.6 s, and the report said that moving probably paid.

**Cause.** `rebuild_world` compared only the node names, the sunlight and the table of contacts with the run's.

**Fix.** It also compares the recorded hashes of `constellation.overrides` and `constellation.elements`.

**Cost.** An edit of these files that changes no value, such as another column order, also omits the baselines and the map. A run of format 1 has no hashes.

**Test.** `test_edited_overrides_give_no_baselines` in `tests/report/test_run_report.py`.
