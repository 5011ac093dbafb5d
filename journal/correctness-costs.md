# What the fixes of 0.4.0 cost

Each file `bug-NAME.md` has the cost of its own fix. This entry has their sum.

## Mission and wall-clock time

Commits 64ebc22 (0.3.0) and 1b1f3b4 took turns on an otherwise idle machine with 32 cores. Each turn ran two of the seeds 200 to 209
of three scenarios with 600 satellites, several runs at once. All 60 runs reached their target and passed `check`.

```text
python benchmarks/mission_time run DATA_DIRECTORY OUTPUT_DIRECTORY --stage planned \
  --scenario ocean --scenario water_only --scenario pairwise --seeds 200-201
```

Times are geometric means, and each ratio has its 95% interval over the ten pairs.

| Scenario | Mission time, old and new | Ratio | Wall-clock time, old and new | Ratio |
|---|---|---|---|---|
| `ocean` | 1,170 s, 1,150 s | 0.98 (0.94-1.03) | 85 s, 94 s | 1.10 (0.95-1.27) |
| `water_only` | 1,199 s, 1,251 s | 1.04 (0.97-1.12) | 92 s, 112 s | 1.21 (1.11-1.32) |
| `pairwise` | 6,260 s, 6,573 s | 1.05 (0.94-1.17) | 73 s, 87 s | 1.19 (1.08-1.31) |

The five turns took 333, 285, 238, 241 and 249 s before, and 359, 333, 302, 281 and 270 s after. CPU time rose by 9%.

Mission time is unchanged within the intervals. Single seeds of `ocean` and `water_only` differ by up to 20%. In `pairwise`, eight seeds
give the same model, one takes 2% longer, and seed 201 takes 10,143 s instead of 6,331 s. The published run of that seed, on another
processor, took 10,101 s. Which fix changes a seed's course was not traced.

**Wall-clock time is about a fifth longer when runs share a machine.** A first measurement had missed that: it ran one job at a time, on
one seed, and gave 103.0 s against 102.7 s for `ocean` and `water_only` together (commit 4d1beff, medians of three turns). The new code needed 15% and 6%
fewer rounds on that seed, which hid the cost. The cost was not broken down. Two known parts are the sync of each debit, about 50 ms in an epoch of
600 satellites, and reading received tiles back, about 5 µs each.

On the later commit ebdc7c2, seed 0 of `examples/orbit.toml` reached its target in 1,161 s, and `water_only` in 1,199 s. Both passed `check`.

### The later fixes

These comparisons ran the policies `planned`, `none` and `full` of the same three scenarios, one seed in each turn. Every run reached its target and passed `check`.

| Old, new | Seeds | Median wall-clock ratio | Median CPU ratio |
|---|---|---|---|
| 64ebc22, b7b86b1 | 200 to 202 | 1.02 | 1.10 |
| b7b86b1, 0d491f9 | 203 to 206 | 1.03 | 0.97 |
| b7b86b1, 7354966 | 207 to 209 | 1.05 | 0.98 |

Each new median lies within the old commit's range. In the last two rows, 48 of 63 pairs have the same mission time, the others differ by up to 14%, and the geometric mean
of all ratios is 0.997. On the first three seeds, `full` seemed to have become 16% sooner than `planned` in `ocean`. On all ten, that was 4%, within the interval.

### From 48e263f to 62029b1

The two commits took turns on seeds 200 to 202, with the same nine runs in each turn. All 54 runs reached their target and passed `check`.
Each ratio is new over old: the geometric mean of the pairs, and their range.

| Runs | Pairs | Mission time | Energy | Wall-clock time |
|---|---|---|---|---|
| `ocean`, all policies | 9 | 0.99 (0.94-1.00) | 1.00 (0.97-1.00) | 1.03 (0.93-1.14) |
| `water_only`, all policies | 9 | 1.00 (1.00-1.00) | 1.00 (1.00-1.00) | 1.04 (0.93-1.16) |
| `pairwise`, `planned` | 3 | 0.73 (0.63-1.00) | 0.70 (0.51-1.00) | 0.81 (0.64-1.13) |
| `pairwise`, `none` | 3 | 0.81 (0.70-0.98) | 0.81 (0.70-0.98) | 0.90 (0.68-1.19) |
| `pairwise`, `full` | 3 | 1.04 (1.00-1.09) | 1.02 (0.99-1.03) | 1.04 (0.88-1.16) |
| All | 27 | 0.94 (0.63-1.09) | 0.94 (0.51-1.03) | 0.99 (0.64-1.19) |

| Whole turns | 48e263f | 62029b1 | Ratio |
|---|---|---|---|
| Wall-clock time (s) | 355, 380, 347 | 337, 325, 404 | 0.98 (0.86-1.16) |
| CPU time (s) | 4,658, 4,518, 4,046 | 4,365, 4,384, 4,599 | 1.01 (0.94-1.14) |

No cost in wall-clock or CPU time is visible, but three turns with this spread could hide one of 10%. 18 of the 27 pairs have the same mission time and model,
and energies within 0.2 Wh, so counting the parcels in flight at the target hardly changes these scenarios. The others are eight runs of `pairwise` and one of `full` in `ocean`.
The likely cause in `pairwise`, whose rounds have few samples of each class, is the fix of replay (f37370d). That was not traced.

Seeds 203 to 209 then ran on 62029b1 alone, and all 63 runs reached their target and passed `check`. They shared the machine with more runs (`MAX_CACHE_COUNT = 3` and a `core_count` of 36
on 32 cores), so their published `wall_time_s` and `max_planning_wall_s` are not comparable with those of the first three seeds.

Against the 90 runs of b7b86b1 that they replace, mission time is 0.98 (0.63-1.30) and energy 0.98 (0.51-1.32), and 54 mission times are equal. Not all of that is due to these fixes:
the runs of 48e263f already differ from those of b7b86b1 in 7 of 27 mission times and in every model's hash. `planned` in `pairwise` is sooner only on seeds 200 and 201,
and seed 201 has switched between about 6,300 s and 10,100 s before, so that is no evidence of a general gain.

### From 71735c3 to 0cbbcee

The commits took turns on the same seeds and runs, and all 54 reached their target. The turns took 338, 331 and 353 s before, and 337, 321 and 375 s after. The ratio of the median CPU times is 0.97.
Nineteen pairs, including all of `planned`, differ by the 0.3 s of `ground.round_overhead_s`. The other eight all take longer:

| Runs | Seed 200 | Seed 201 | Seed 202 |
|---|---|---|---|
| `ocean`, `full` | 6.0% | 5.7% | 17.4% |
| `water_only`, `full` | 11.8% | 4.3% | 1.9% |
| `pairwise`, `none` | 31.3% | 0.2% | 0.3 s |

Eight of eight in one direction is unlikely to be chance. The cause was not traced. Candidates are the dropping of overtaken checkpoints (c542c21) and the corrected level after a refusal (b224cdd).

## Availability

| Fix | Cost |
|---|---|
| A lease has a part of the energy budget | A leader may wait for the ground, and a job survives only a few lost leases. |
| A stricter budget or a later horizon needs host 0 | Without it, the other hosts exit 3 after `cluster.stall_timeout_s`. |
| A reopened job waits for all hosts | 60 s if one is absent. |
| An etcd member verifies its peers before it discards data | With 500 MB, it rejoins in 6.5 to 8.5 s instead of 3.3 to 8.2 s. |
| Heartbeats are padded, and every satellite's port is probed | About 8 kB/s between two hosts, and one idle connection for each remote satellite. |
| A PyTorch module passes more probes | Building it takes about twice as long. |
