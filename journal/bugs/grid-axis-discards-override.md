# A grid discarded a `--set` that its axes replace

## Symptom
The independent test of the clients found it. `compare --set planner.policy=full --policies planned,none` exited 0. `--policies fedavg,kfac --algorithms shampoo` ran shampoo under both names.

## Cause
Only the names of the overrides were checked against the runs.

## Fix
A grid refuses a `--set`, `--seed` or `--policy` whose value no run has, and an algorithm in `--policies` beside `--algorithms`.

## Failed attempts
None.

## Cost
Such commands now exit 2.

## Test
`test_option_that_every_run_replaces_is_refused` in `tests/cli/test_grids.py`.
