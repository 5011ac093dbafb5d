# A later horizon took satellites below their reserve

## Symptom
The independent test of the operator's commands extended a job in which four satellites had less income than idle load. They fell
to 32.9 Wh below the reserve, without a fault.

## Cause
Satellites keep the energy for their idle load until the horizon plus two periods. `resume` tested the new horizon from
`initial_wh` at time 0, as for a new run.

## Fix
`runs/stopping_limits.py` tests the new horizon before anything is written. It starts from the levels of the last commit that the
ground led, and charges the open plans in full. After a lease, the logged levels are only estimates, so it also uses the history's
debits and the local gauges. The error names the latest horizon that is possible.

## What failed or is left
After a lease, debits that a remote host made but whose history never reached host 0 are known only to that host. It applies the
same test to its own gauges.

## Cost
Such an extension is refused: the energy is spent, and nothing else can keep the reserve. An accepted one reads the log once more,
and after a lease the history's debits.

## Test
`test_horizon_that_the_batteries_cannot_reach_is_refused` in `tests/runs/test_lifecycle.py` also runs to the named horizon under
each leader, and checks the run.
