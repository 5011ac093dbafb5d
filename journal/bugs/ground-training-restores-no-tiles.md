# A job that trained on the ground for a fixed duration restored no tiles

**Symptom.** With `--policy downlink`, `training.objective = "accuracy"` and `ground.archive`, a wiped satellite's tiles stayed missing, and the job exited 4.

**Cause.** The ground's planner left restorations to the phase after the target, which such a job lacks. It also sent plans only to the satellites
that its downlinks needed, so it might never learn of the loss.

| Option | Verdict |
|---|---|
| Alternate with the epochs of `RestorationPlanner` | They last 30 to 150 s, and their forests displace the reserved downlinks. Not built. |
| Add uplinks to a downlink plan, as reservations beyond its epoch | 16 of 48 seeds deadlocked. A station sends its tiles when the plan is published, and has no clock for later epochs. |
| The same, after the downlinks, with the epoch extended to the last uplink | With 49 kB tiles nothing was restored. A full plan drops its last transfers, and the downlinks had filled it. |
| **The same, before the downlinks** | Chosen. |

**Fix.** Such a job polls every satellite in reach at least ten times, and at least every 600 s. While a satellite that answers has missing tiles, a plan
also uplinks them. The ground trains only one round in such an epoch, so they take at most half of the time. A job with a target is unchanged.

A restoration that the uplinks cannot finish before the horizon still ends with exit status 4.

**Tests.** `tests/runs/test_ground_runs.py` has both outcomes. The simulator's seeds from 14,500,000 must restore every tile while the ground trains.
