# A restoration at half of the horizon cost a job its target

**Found by** the independent test of the modes, on real processes. It was a regression of [the restoration in every mode](../tile-restoration.md).

**Symptom.** A job that reaches its target at 241 s with a horizon of 600 s exited 3 with a horizon of 370 s. Its leader returned the lease for 100 lost tiles, a few rounds before the target.

**Cause.** Only the time decided whether a job still expects its target.

| Option | Verdict |
|---|---|
| Never interrupt a job with a target | One that misses it ends with tiles missing, which was the earlier bug. |
| Use the planner's predicted time | A job that trains on the ground has no such decision. Not tried. |
| **Extrapolate the later half of the accuracies linearly to the horizon** | Chosen. It needs only the log. Learning curves flatten, so the line errs toward training on. |

**Fix.** `should_postpone_restoration` also holds in the second half of the horizon, while that line meets the target. It applies under a lease and while the ground trains. If only
`training.target_class_recall` is unmet, the job restores as before, since the recall may need the tiles.

**Cost.** The job reaches its target at 241 s again, and then restores all 100 tiles. The trend is an estimate: a job that narrowly misses its target [could begin too late](restoration-postponed-too-long.md) to restore its tiles,
and one whose accuracy jumps after a flat stretch can still be interrupted.

**Test.** `test_restoration_does_not_forfeit_a_target_in_the_second_half_of_the_horizon` in `tests/runs/test_restoration_between_leases.py`.
