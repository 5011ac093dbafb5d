# An uplink that cannot carry the model hung `plan`, `validate` and `run`

## Symptom
The independent test of the clients found it, with `uplink_rate_bps = 1`. `tiles_per_s = 1e-6` hung in the same way.

## Cause
The default wait grew to the model's time on the uplink, 8e8 s, so the capacity check always passed. The scheduler then generated
contacts for three times the predicted round. With slow processors it did so for one batch.

## Fix
The capacity is counted up to the horizon, and the predicted round is cut there. A job is infeasible if one sample takes every
satellite longer than the horizon. Both checks use at least 300 s: the first attempt did not, and turned a job with a horizon of 4
s from `horizon` into `infeasible`.

Under `aggregator = "auto"`, such an uplink, or `model_bytes = 1e18`, gives a lease and ends at the horizon, after 107 s and 30 s
on a loaded machine. `max_contact_s = 1` with `max_contact_wait_s = 6000` did not hang: its run took 18 s.

## Cost
None.

## Test
`test_planner_reads_no_contact_far_beyond_the_horizon` in `tests/planning/test_slow_resources.py`.
