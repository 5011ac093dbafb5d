# `resume` and the epochs slowed down while tiles moved

**Found by** the independent test at the system's limits.

**Symptom.** With `SCENARIO` below and `--policy full`, `resume` trained again after 2.4 s at round 20, and after 17.4 s at round 420. An epoch slowed from 0.29 s to 1.9 s by epoch 675.
At 600 satellites, `resume` had started no satellite after 338 s. An empty replacement host also needed 50 s to fetch 2,865 log entries.

**Cause.** Each start replayed the whole history, and each event there and each journal record rebuilt all ranges of its store. Each epoch walked all ranges and files dozens of times.
Each archived log entry had its own request.

**Fix, options and cost.** See [long-moves](../long-moves.md). No stored format has changed. `snapshots/HistoryScanner` is a new cache.

**Tests.** They count executed lines, bytes, opened files and requests: `tests/storage/test_fragmented_store.py`, `test_replay_of_the_history_is_linear_in_its_transfers`,
`test_start_reads_only_the_events_after_the_snapshot`, `test_removal_lists_a_bounded_number_of_files_on_average` and `test_empty_host_fetches_many_entries_with_each_request`.

## SCENARIO

```toml
[constellation]
planes = 4
satellites_per_plane = 4
altitude_km = 4000
[links]
max_range_km = 16000
[energy]
allowance_wh_per_orbit = 2000
[data]
source = "synthetic"
skew = "shards"
tile_size = 8
tiles_per_satellite = 20000
capture_duration_s = 4000
[training]
model = "mlp"
model_bytes = 1e7
algorithm = "fedavgm"
aggregator = "ground"
samples_per_round = 16
tiles_per_s = 10
objective = "accuracy"
horizon_s = 4000
[planner]
pilot = false
```
