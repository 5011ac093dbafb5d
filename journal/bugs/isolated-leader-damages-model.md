# A leader that was cut off trained alone, and damaged the model

**Found by** the independent test of the core.

**Symptom.** Eight satellites hold three classes each, and the leader is partitioned for 10 s. It commits 35 rounds alone, and the ground accepts them.
The accuracy falls from 0.657 to 0.294. With a horizon of 15 s, the job publishes that model. Crashes of the other satellites, a leader on the ground and drained batteries do the same.

**Cause.** Suspects and drained satellites are not eligible, so one of one meets any `min_participation`. A commit needs only the classes that its own plan samples.
`_should_skip_round` applies only to `min_participation = "auto"`, and compares predicted rounds, which five classes pass.

## Fix

A model forgets the classes that its rounds lack, so its class-balanced accuracy falls to at most the share of the sampled classes. `select_safe_round` refuses a round if both of these hold:

- That share is below the model's accuracy, and below the target. Such a round can only lose accuracy, and cannot finish the job.
- The same round without the known failures, and with charged batteries, has enough classes. Fleets that meet only in pairs fail this test, and go on.

The leader then retries its failed links, or only probes. The wait has no timeout while every path to the classes crosses a suspect. If a later contact bypasses the suspects, the classes may
alternate among the rounds, so it ends after `max_contact_wait_s`. For drained holders it ends after an orbit. Roll-outs ignore the rule, because their suspects never recover.

A leader in orbit often knows no accuracy. It assumes the target times the cube root of its unevaluated progress.

| Option | Result |
|---|---|
| The square root of the progress | It gave 0.49 for a model at 0.684, so rounds on five classes went on, and lost 0.26. |
| Wait whenever failures withhold the classes | Two jobs took 141 s and 185 s, against 34 s and 48 s before. The leader knew dead links but no suspects, so it sent no probe until their avoidance expired after 120 s. With a retry they take 30 s and 37 s. |
| The scheduler's own test for drained satellites, which is three samples | It missed satellites that could not pay for their hops. 142 of 201 rounds were still the leader's alone. |
| Not tried: a fixed share of the classes | It would stall a model that can still learn from the remaining classes. |
| Not tried: space the rounds out, as `_should_skip_round` does | A long outage would still have many of them. |

## Measurements

In-process, one run each. Eight satellites hold 150 tiles of three classes, with `min_participation = 0.8`. The drop is the largest fall of the validation accuracy below its earlier maximum.
The figures after the fix include [the fix of the lease](isolated-leader-returns-lease.md).

| Job | Drop before | After | Time before | After |
|---|---|---|---|---|
| Leader partitioned for 8 s, seed 1 | 0.132 | 0.000 | 106 s | 27 s |
| For 16 s, seed 2 | 0.263 | 0.001 | 34 s | 30 s |
| For 24 s, seed 3 | 0.004 | 0.008 | 48 s | 37 s |
| 40% of the contacts fail, seed 1 | 0.180 | 0.013 | 29 s | 20 s |
| The same, seed 2 (\*) | 0.001 | 0.001 | 13 s | 13 s |
| The ground leads, seven satellites crash for 30 s (\*) | 0.363 | 0.000 | 49 s | 53 s |
| The ground leads, seven are partitioned for 20 s | 0.363 | 0.000 | 38 s | 47 s |
| The ground leads, seven crash for good (\*) | 0.363 | 0.000 | Publishes 0.26 | Publishes 0.60 |
| The same from the start (\*) | 0.012 | 0.012 | 36 rounds | 36 rounds |
| Two crash for good (\*) | 0.025 | 0.025 | 13 s | 13 s |
| A ring that two crashes split for 20 s | 0.301 | 0.000 | 26 s | 24 s |
| Six satellites that meet in pairs, with a crash and a partition, `"auto"` | 0.025 | 0.025 | 55 s | 55 s |
| Batteries 0.03 Wh above the reserve, no fault (\*) | 0.107 | 0.063 | 152 s | 65 s |

(\*) Measured before the retry was added.

**Cost.** A ground leader can be later, by 5 s and 9 s above, because its epochs without a round grow longer while it waits. A refused round takes up to two further drafts.
The stored format and the golden jobs are unchanged. A job without faults changes only if drained satellites withheld the classes.

**Not covered.** Classes whose tiles are missing count as absent with and without failures. FedBuff has no rounds, and is unchanged.

**Test.** `tests/planning/scheduling/test_lost_classes.py`.
