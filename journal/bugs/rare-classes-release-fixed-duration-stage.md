# Rare classes released the stage of a job with a fixed duration

## Symptom
The repetition of [the study](../study.md) found it. After six hours, `planned` had a test accuracy of 79.1% at commit 48045226, against 82.4% at 1e7ce313.

## Cause
Commit f652b686 [let nothing excuse a flat accuracy](fixed-duration-planned-for-accuracy-of-1.md) in a job with a fixed duration. In the study, five of the ten classes each have under 1% of the tiles,
and the accuracy stays flat for dozens of rounds at a time. Seeds 200 to 202 left the stage `tied` after 5,295 s, 7,521 s and 13,575 s. The shortest round then took about 90 s instead of 48 s, and the optimizer restarted.
At 1e7ce313, seed 200 never reached the stage `whole`.

That commit had been measured on the study, but with one `run` at the default start time. `compare` gives each seed another one. With the start time of seed 200, f652b686 releases the stage as 48045226 does.

**Wrong guesses.** The first suspects were the round sizes for the horizon's accuracy, and a corrected charge. The fix changes neither, and recovers the whole loss.

## Options

| Option | Verdict |
|---|---|
| Apply the rule of a job with a target to the horizon's accuracy | It compares the predicted progress, which is tiny in such a job, so it would again keep a stalled stage. Not built. |
| Ask the predictor whether the fleet's tiles slow the way to the stage's expected accuracy | The slowdown is only 1.66 where seed 200 released its stage, against a limit of 1.5. It is 6.1 for 800 tiles of every class at an accuracy of 0.9, so balanced fleets would keep a stalled stage. Not built. |
| **Keep the stage if the rare classes can account for the missing accuracy** | Chosen. It changes no job whose fleet has no rare class, and needs no new constant. |

## Fix
A class is rare if the fleet has under `SHARE_FLOOR` of the mean tile count of it, so that no loss weight balances it. A flat accuracy keeps the stage if there are such classes, and it is at least
`MAX_RECALL` times the share of the others. Training on the ground is unchanged.

These are test accuracies in percent. Seeds 200 to 202 have the start times of the study and `constellation.phase_deg = 0`, and their fixed runs passed `check`.
Seed 203 has the default start time, and was first run after the rule was written. The fixed runs are ac01f856 with this change.

| Seed | Version | 1 h | 6 h | 12 h | 24 h | Rounds | Energy (Wh) |
|---|---|---|---|---|---|---|---|
| 200 | 1e7ce313 | 62.8 | 83.2 | 86.2 | 88.5 | 406 | 3,139 |
| | 48045226 | 63.0 | 78.9 | 83.9 | 88.1 | 475 | 2,912 |
| | Fixed | 63.0 | 82.9 | 86.5 | 89.1 | 1,123 | 2,832 |
| 201 | 48045226 | 60.7 | 79.0 | 83.3 | 88.2 | 452 | 2,883 |
| | Fixed | 60.7 | 82.8 | 85.9 | 89.4 | 1,209 | 2,781 |
| 202 | 48045226 | 61.5 | 79.2 | 83.8 | 86.9 | 490 | 2,822 |
| | Fixed | 61.5 | 82.1 | 85.5 | 88.9 | 957 | 2,751 |
| 203 | ac01f856 | 72.7 | 79.7 | 84.0 | 87.7 | 448 | 2,924 |
| | Fixed | 72.7 | 83.7 | 87.0 | 89.2 | 1,052 | 2,756 |

## Cost
The study has over twice the rounds, and seed 203 took 669 s instead of 474 s on a busy machine. The format is unchanged.
A model that needs its whole kernels now keeps its stage if the fleet has rare classes and the accuracy stalls above that bound. With half of the classes rare, the bound is only 0.45. That loss was not measured.

## Test
`test_a_flat_accuracy_keeps_the_stage_only_if_rare_classes_explain_it` in `tests/planning/test_horizon.py`.
