# After a kill, a repeated extension of a 0.1.0 run did nothing

**Found by** the independent test of the operator's tools. The repeated `resume --set` trained no round, and named the old horizon.

**Cause.** A migrated `run.json` of format 1 had no settings, so the new `scenario.toml` was compared with itself, and the log stayed finished.

**Fix.** The migration records the settings in `run.json` (`runs/migration.py`).

**Cost.** None.

**Test.** `test_migration_keeps_the_accepted_horizon_for_an_interrupted_extension` in `tests/compat/test_stored_runs.py`.
