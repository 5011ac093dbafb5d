# FedBuff waited for a buffer that could not fill

**Symptom.** With a buffer as large as the fleet and one wiped disk, the job took no step until its horizon. So it did if one satellite stayed down, or if too few ever passed a station.

**Cause.** A step needed `training.buffer_size` updates with distinct tiles. A satellite's second update shares tiles with its first, and is discarded.

| Option | Verdict |
|---|---|
| End the job as infeasible | One failed satellite would end a job that the others can train. A silent satellite may also return. |
| Step after a timeout | Passes can be half a day apart in a healthy job, so any useful timeout would change the baseline. |
| Wait only for the satellites that have a pass before the horizon | The steps would shrink towards the end, and an extended job would differ from a longer one. |
| **Wait for at most as many updates as satellites can send one** | Chosen. It changes nothing while `buffer_size` satellites can. |

**Fix.** Each plan logs its `step_size`. A satellite counts if it is not silent, owns or will capture an intact tile, and had a session in the last day or has a pass in the next.
Every update keeps the weight 1 / `buffer_size`. With the mean over a smaller step, the first satellite that answered after an outage would move the model as far as a whole buffer.

`check` counts these satellites itself, from the log and the contacts, and reports a step with fewer updates as `wrong-buffer`.

A satellite that answers but can never afford a training still counts.

**Tests.** `test_step_does_not_wait_for_*` and the seeded bug `step_before_buffer_is_full` in `tests/protocol/fedbuff/test_fedbuff.py`. In the simulator's seeds from 13,500,000,
the buffer is as large as the fleet. The first 88 took 894 steps, of which 674 were smaller.
