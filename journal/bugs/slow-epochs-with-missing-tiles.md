# Epochs that slow down while many tiles are missing (open, not reproduced)

**Reported** for jobs with random disk faults, without a scenario. Five jobs on the in-process engine, with 0.7 to 1 fault for each epoch, showed no such growth:

| Job | Missing tiles | CPU time for an epoch, first and last |
|---|---|---|
| 24 satellites, the ground leads, no moves, 350 epochs | 14,000 to 42,000 | 0.16 s, 0.11 s |
| The same with a leader in orbit, 200 epochs | 16,000 to 38,000 | 0.20 s, 0.23 s |
| The ground leads, `full`, 240 epochs | 14,000 to 45,000 | 0.29 s, 0.32 s |
| A leader in orbit, `full`, 240 epochs | 12,000 to 44,000 | 0.36 s, 0.29 s |
| The built-in scenario, 109 epochs | 6,000 to 54,000 | 0.47 s, 0.57 s (wall-clock medians) |

In the last job, three epochs took 13 to 17 s to plan, on busy cores. They began or preceded a new strategy search, and were not profiled. Real processes and larger fleets were not tried.
