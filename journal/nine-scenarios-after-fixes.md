# The nine scenarios after the bug fixes

The limit for the fixes is 1.03 times the mission time of commit 1e7ce313, and 1.1 times its energy. These are the ratios of commit d8af0728 over that commit, on seeds 400 to 408.
Both ran `sweep` on the in-process engine, on one AMD EPYC. Every run reached its target and passed `check`. The ratios are geometric means of pairs, with 95% intervals.

| Scenario | Mission time | Worst pair | Energy |
|---|---|---|---|
| `ocean` | 1.010 (0.987-1.033) | 1.09 | 1.005 |
| `low_energy` | 0.998 (0.980-1.016) | 1.06 | 0.994 |
| `water_only` | **1.034** (0.977-1.094) | 1.23 | 1.025 |
| `mixed_incomes` | 0.607 (0.495-0.744) | 0.73 | 0.880 |
| `fast` | 0.970 (0.916-1.026) | 1.07 | 0.962 |
| `sparse` | 0.959 (0.785-1.173) | 1.23 | 0.961 |
| `pairwise` | 0.856 (0.617-1.188) | 1.72 | 0.845 |
| `rings` | **1.071** (0.950-1.207) | 1.42 | 1.026 |
| These eight | 0.926 (0.870-0.985) | 1.72 | 0.960 |

`deep` is missing, because the first installation lacked PyTorch.

Most of the gain is that of `mixed_incomes`. Without it, the mean is 0.983 (0.934-1.035). `water_only` and `rings` are above the limit, but their intervals include 1, so nine seeds do not settle them.

Later commits change the planner under faults and slow links, and with a fixed duration. From 6b9a7a4d on, a seed also sets the [orbital phase](bugs/seeds-share-orbital-phase.md), so runs can no longer be paired with that release.
