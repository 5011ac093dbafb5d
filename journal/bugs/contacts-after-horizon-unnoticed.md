# `validate` gave no notice for an HDTN plan in Unix times

**Found by** an independent test of the inputs.

**Cause.** Numeric times count from the mission's start, and nothing compared a table's first contact with the horizon.

**Fix.** A table of any format whose contacts all start at or after `training.horizon_s` gets a notice. There is no cost.

**Test.** `test_plan_after_the_horizon_gives_a_notice` in `tests/constellation/test_tables.py`.
