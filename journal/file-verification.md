# What verifies each file

## The rule
Bytes from a disk are verified before they are trained on, evaluated, given a new checksum or believed. Three reproductions broke
it, in [the mapped images](bugs/damaged-mapped-images.md) and [the gauges](bugs/corrupt-state-files.md). This list came from
reading every call that opens or maps a file. A new file needs a row.

## The run directory
| File | Verified by | When | New in format 9 |
|---|---|---|---|
| `commit-log.sqlite`, `log-archive/` | Each entry's checksum, and the hash chain | Each read | |
| `tensors/`, `models/` | The SHA-256 in the log | Each read | |
| `inputs/manifest.json` | Its checksum | Each read | |
| `inputs/`: images and held-out tiles | The name's hash, and then a hash of each block | The start, and each use | Each use |
| `inputs/`: labels, tables, weights | The name's hash | When they are copied into memory | The copy |
| `inputs/`: the user's code and listed files | The name's hash | The start, each opening, and the job's end | The last two |
| `segment-0.tiles` | Each reference's id and digest | Each read | [The repair](bugs/bad-sector-destroys-references.md) |
| `segment-K.tiles` | Each record's checksum | Each read | |
| `journal-v1`, `part-*` | Each frame's checksum, or the name's hash | Each read | |
| `client-state-*` | Each record's CRC, and the versions in the gauge | Each read | The versions |
| `client-state-copies` | Each slot's CRC, and the log's record that it names. A corrupt slot is ignored, and counts as damage only if the log lacks its state too. | A satellite's first round after a start | Yes |
| `gauges` | Each slot's CRC | Each read | Yes |
| `cameras/` | A hash | Each read | Yes |
| `position`, `stale-releases.json`, `profile.json` | A CRC | Each read | Yes |
| `injector/checkpoint`, `volatile-N`, `intact-N`, `armed.msgpack` | A CRC | Each read | Yes |
| `injector/camera-N` | A CRC | Each read | Yes |
| The injector's copies of stores | As a store | Once restored | |
| `snapshots/` | A signature, and the log's entry | Each read | The signature |
| `snapshots/HistoryScanner` | A signature, and the length and the last bytes of each history file | Each read | Yes |
| `shared_arrays/` | Comparison with the received bytes | When it is mapped, for one round | |
| `scenario.toml` | The manifest's settings, and the log's limits | Each start | |
| `run.json` | The job id in the manifest, and the run id in the log | Each start | |
| `world.msgpack` | Comparison with the inputs | Each start. It is written again before the summary. | The second write |
| `contacts-v2.bin` | Comparison with the inputs, and a hash of each write | Each start, and each stop | The hashes |
| `summary.json`, the tables, `model.safetensors` | `check` | On request. No job reads them. | |
| `forecast.json`, `progress.json`, `report.html` | Nothing | They are only shown. | |
| `history/` | [Each line's CRC](bugs/history-without-checksums.md) | Each line that is decoded | Yes |

## The cache
| Entry | Verified by |
|---|---|
| `dataset.msgpack` | Its hash when it is mapped, now also after it is written. Then as the images in `inputs/`. |
| `input` | The name's hash, before it is linked and after |
| `pilot.json`, `forecast.json` | A hash, on each read |
| The unnamed files of arrays that exceed the memory | A hash of each block, once the images are scaled or reordered |

## Gaps that remain
- **A damaged contact is found after the fact.** A satellite that reads one refuses the plan. The stop then counts a fault. Verifying
  the file in each epoch would make a round's time grow with the job's past.
- **A listed file that the user's code keeps open or mapped** is verified again only at the job's end, where damage counts as a fault.
- **The unnamed files of the first decoding** hold raw images for some seconds without a hash, like swap space.
- **`check` and `report` believe `world.msgpack` and the contacts of a finished run.** A published copy has no inputs to compare them with.

## The reference job with all of these fixes
`run examples/orbit.toml --check` ran three times before and after, alternately, on 32 cores. Another job used a part of 8 of them for some of the time.
It took 38.2, 31.2 and 39.4 s before (commit 1a5ca77b), and 34.5, 39.6 and 36.8 s after (commit a5210e24), so the cost is below the noise.
Its user CPU time rose from 167 to 189 s to 186 to 207 s. The model, the 63 rounds and the mission time of 199.85 s are the same.
