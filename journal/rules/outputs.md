# The rules of grids, reports and stores

These are the detailed rules at commit 1e7ce313, which [the manual omits](../manual.md). Where the code or a later entry differs, that is right.

## Resume, extend and split a grid

Repeat the command to resume it, or to add seeds or values. A finished run, in `runs/RUN_ID`, is reused
while these are unchanged:

- every setting, and the content of the input files;
- this package's code, and the versions of NumPy, SciPy, OR-Tools and SGP4;
- your modules, their imports, and the environment variables that they name in string literals;
- the files that your code opened or tried to open, as they were at that moment. In a copy of the project, both
  the copied file and the original, if it exists, count. A file that only a C library reads is not noticed, unless a model's factory reads it with `safetensors`.
  Of installed packages, only the files of those that the scenario names count.

The tables describe the latest command. If writing them would lose a row or an edit of yours, the earlier
tables move to `previous-N/`. So does a run whose variables or files have changed, or that `resume` has finished or extended,
before it is repeated, and one whose repetition for `--keep-runs` gives another result.

`--shard I/N` runs part I of N, from 0. Give each machine one part, copy their `runs/` directories
into one output directory, and repeat the command there without `--shard`. Shards may also run at once in one directory.
A finished run that the copy overwrites with the files of an interrupted attempt is archived and repeated.

By default, a grid executes one run per core at once, or one per two cores with `--engine processes`.
`--jobs` sets another number. The grid starts fewer runs if their
estimates exceed 80% of the free memory or disk. The disk use
grows with the rounds, so its estimate is only as good as the forecast. A checked run keeps its
scenario, tables, summary, verdict and final model. `--keep-runs` also keeps the stores, history and
log, which `check`, `report` and the API's time series need. To check a finished grid again, add the option, which
repeats its runs.

## Reports

`report` writes one offline HTML file for a run or grid, finished or not: `report.html` in its directory,
or `--output FILE.html`. `--figures svg` or `pdf` also writes every figure and table into `FILE-files/`.
Figures are 3.5 inches wide, with text of at least 7 points. `report` checks a run again, but exits 0 whatever
the verdict, so use `check` in scripts.

The first screen of a run's report says whether the target was reached, what moved, whether that paid, and
whether each promise held. It also says who led and where the mission time went. The badge is green only if the
target was reached, no class has a test recall of 0, no tile is missing and the check passed. In a grid, that must hold
for every run.

A caveat says if training on the ground is estimated to be sooner than the run.

The times of the baselines `none` and `full` are *predictions* without faults. Use `compare` to measure them.
The report says that moving "probably" paid if the run was sooner than the whole 90% interval of `none`,
and its own forecast was sooner too.

| File | CSV columns, or content |
|---|---|
| `accuracy` | `round, mission_time_s, validation_accuracy, min_class_recall, moved_tile_count` |
| `time-to-target` | `policy, source, mission_time_s, low_s, high_s, reaches_target` |
| `regions` | `region, test_accuracy, test_image_count, class_count`, if the manifest has regions |
| `label-mix` | `satellite, class_name, initial_tile_count, final_tile_count`. The last omits missing tiles. |
| `time-use` | `cause, measured_s, predicted_s, difference_s, measured_per_round_s, predicted_per_round_s, description`: one row for each part of the mission time |
| `round-time` | `round, distribution_s, training_s, collection_s, recovery_s, uncommitted_s, store_and_forward_s` |
| `versions` | One row per model version, exactly as in the run's `rounds.csv` |
| `rounds` | The same columns for every round. `mission_time_s` is when its leader committed it. The version and its scores are empty if the round became no version. |
| `tiles` | `satellite`, and `initial`, `sent`, `received`, `lost`, `returned`, `restored`, `regained`, `missing` and `final`, each with the suffix `_tile_count` |
| `receivers` | `satellite, received_tile_count, received_bytes, sent_tile_count, restored_tile_count`. Here the received tiles include the restored ones. |
| `link-utilization` | `source, target, is_ground, open_s, tiles_s, models_s, utilization, tile_count` |
| `energy-use` | `use, energy_wh, description`: one row for each part of the energy |
| `battery` | `satellite, initial_wh, final_wh, lowest_wh, reserve_wh, margin_wh` |
| `faults` | `time_s, kind, target, duration_s`, and `factor` if a fault has one |
| `fault-effects` | Those, and `first_round, last_round, added_s, missed_update_count, lost_tile_count, shares_cost, restoration_wh, restoration_s, failed_round_count, failed_energy_wh, abandoned_round_count, abandoned_energy_wh, returned_tile_count, restored_tile_count, missing_tile_count` |
| `check`, `summary` | `name, value` |
| `violations` | `promise, code, message` |
| `leaders` | `leader, start_s, end_s, round_count` |
| `epochs`, `uncommitted-epochs` | As in the Python API |
| `move-reasons` | Every decision of `planned` |
| `loss`, `class-coverage`, `map`, `busiest-links`, `contributors` | Figures only |
| Grids: `accuracy`, `ratios`, `runs` | Every run's curve, the paired ratios, and the table of runs |
| Grids: `axis-KEY`, `axis-KEY-moved`, `costs`, `costs-energy` | Time and moved share against each varied key; time against moved tiles and energy |

The tables of a run add up to its summary, and number its epochs, rounds and versions
as the map does. If the `summary.json` of an earlier release has other values, the report names those keys.

- The cells of `round-time` sum to the mission time. A round's phases are split at the mean start and end of training,
  and `uncommitted_s` is epochs that planned no round. Time after the last round has a row without a number.
- In `tiles`, lost = returned + restored + missing, and final = initial − sent + received − lost + restored + regained.
  A tile that returns from an intact copy counts as `returned` for the satellite that lost it, and as `regained` for
  the one that had the copy.
- In `fault-effects`, `added_s` sums to the summary's `recovery_s`, and the counts and energies to the keys of the same
  names. `restoration_wh` covers the restorations before and after the target. Costs without a scheduled cause have
  a last row of the kind `unattributed`.
- A cost goes to the faults that hit the leader or satellite that bore it. Failing that, the faults that were active
  share it equally. An abandoned fork counts for the faults at the time when it branched off. To see whether faults
  made more rounds necessary, compare with a run without them.
- If a satellite has led, the battery levels follow from the loads that the log has charged on every fork. `lowest_wh` then extends to
  `mission_time_s`, which can be after the last epoch, and `final_wh` is the level at that epoch's end.
- In a grid, a missed target is drawn as a lower bound, and a run with a violation is not plotted.

### Limits of a report

| Limit | Result |
|---|---|
| No orbits | The map shows the satellites on a ring. |
| `inputs/` was deleted, or an older run's orbit, contact or sunlight file has moved or changed | The map is a ring, and the baselines are omitted. A report never needs the images. |
| The commit log is damaged | The page has only the check's findings. |
| `report.html`, `FILE-files/` or a file in it is a symbolic link | `report` exits 2. It follows only a link that `--output` names. |
| A custom predictor or algorithm, or the policy `free` | The baselines are omitted. A report never imports code that a scenario names. |
| Over 50 classes, or 21 settings | Classes are numbered, and settings share a colour. |
| Names with characters that the font DejaVu Sans lacks | SVG keeps the text; PDF shows boxes. |

The page includes the scenario's absolute paths. It needs `DecompressionStream`, and is tested in
Chromium. Land outlines are from Natural Earth (public domain), through `world-atlas`.

## Tables of the Python API

| Table | Content |
|---|---|
| `rounds`, `transfers` | As `rounds.csv` and `transfers.csv` |
| `epochs` | Every committed epoch: `epoch, leader, start_s, mission_time_s, energy_wh, round, contributor_count, sample_count, training_loss`. `ground_time_s` is when the ground committed it, and `moved_tile_count` its handoffs. `has_failed` marks a failed round, and `is_after_result` an epoch outside the mission time. |
| `uncommitted_epochs` | Epochs that a satellite led and the ground never committed: `epoch, leader, start_s, end_s, has_round, is_abandoned, energy_wh, transfer_energy_wh`. `base_epoch` is the last committed epoch of its fork, and `energy_after_target_wh` the part of its energy after the mission time. |
| `move_reasons` | The `reason` for each `epoch` of `transfers`. The policy `planned` adds its predictions, such as `gain_s`, `cost_s` and `energy_wh`. |
| `satellites` | `epoch, mission_time_s, satellite, battery_wh, min_battery_wh, held_tile_count, sent_tile_count, received_tile_count, sample_count, is_silent` |
| `links` | `epoch, mission_time_s, source, target, tile_count`, and the scheduled `tiles_s, models_s, tile_bits, model_bits`. The model columns include plans, reports, leases, checkpoints and the traffic to standbys. |

## Stores

`segment-K.tiles` holds records of `record_byte_count` bytes: a tile's pixels, then a 64-bit checksum
of its pixels and id (`records/tiles.py`). The segments of epoch `E` are numbered from `1000 E` on.

Segment 0 instead holds an 8-byte *reference* for each initial tile, class by class, and is read-only. A reference is a 32-bit digest
of the tile's pixels and a 32-bit check of that digest and the id (`records/references.py`). To read such a tile, the satellite
crops it from the run's stored images, and compares the result with the reference. If the reference is
missing, zeroed or changed, the tile is lost, exactly as if its pixels were. A tile that moves is sent and stored as a full record.
In a job that began before format 8, segment 0 holds records too.

`journal-v1` is a sequence of frames: length (u32), CRC-32 (u32), MessagePack payload. A reader skips
invalid bytes up to the next valid frame. An `added` record indexes a segment's ranges, `removed` drops released ranges from
the index, the last `account` is the satellite's energy, fencing state and reservations, and the last
`buffer` is what its open transfers have delivered (`records/store.py`). A segment that no record names still counts:
its checksums identify its tiles, and `salvaged` lists those that have been copied from it. Its file stays while the store
lacks a tile. If the disk has no space for the copy, a segment is indexed in place, and its `added` record gives the `positions` of its ranges. A damaged journal is replaced through `new-journal`, and so is every journal after 256 epochs. Its first record, `compacted`, then gives the size that it has replaced, which `journal_byte_count` includes. Files with other names are left alone.

`client-state-1` is a log of the tensors that an algorithm keeps on this satellite, and `client-state-0` is the full log before it
(`storage/client_state.py`).

An inventory's `plan_key` is the epoch and attempt of the plan that it follows. Its `stores` maps each satellite to `[first, stop, checksum_sum]` rows of intact tiles.
The sum has the same terms as that of `HostStarted`. For a tile that has moved, the reference is computed from the stored pixels.
Its `evidence` maps each satellite to `[journal_byte_count, has_bad_tiles, unindexed_ranges]`. The first two are as in a `Recovered` event.
The last is optional, and lists the intact tiles that are only in segments without a journal record.
