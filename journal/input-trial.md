# An independent trial of inputs, results and waits

## Problem
The readers, the result cache and `resume` had been repaired against a list of known failures, and
tested by those who repaired them. This trial was written from the user docs, without reading the
image, table or orbit decoders, to find other failures of the same kinds.

## Method
Files were written by rasterio, tifffile, Pillow, NumPy, pandas and openpyxl, or as text in the form of
other tools. Each has an expected value that does not come from its reader:

| Input | Expected value |
|---|---|
| Images | The data set of an NPZ file with the writer's arrays |
| Directory layouts | The class names and the image count |
| Tables and contact plans | The numbers that were written |
| Orbits | Each satellite's distance from the Earth's axis by the `sgp4` package, within 50 m |
| Commands | Exit status, message, hashes of the user's files, and the model of an uninterrupted run |

## Known failures
All eleven reproduction scripts pass. Of the other known cases, these remain:

- `plan` names "diminishing returns" as the limit without crosslinks or with one polar station.
- `full-first` on a sparse constellation moves tiles, but is forecast never to start training.
- At 600 satellites `plan` took 27, 89 and 192 CPU-seconds for 10, 100 and 300 classes. For 1,000 it
  showed progress, and had no answer after 240 s at a load average of 300. Half of that time is in
  `JobModel.choose_strategy`.
- 100,000 fault rows that never fire raise a 3.0 s run to 6.6 CPU-seconds. `report` takes 1.6 GiB on
  2.6 million contacts.

A file-size limit stood in for a full disk.

## First batch: 74 files and 17 command sequences
55 files were read correctly or refused with their cause. Three more differed only from a wrong
expectation: a 20 x 20 x 20 GeoTIFF is not ambiguous, `Rate_Bps` in a title-case header is `rate_bps`,
and a symbolic link loop is refused. No orbit file failed.

| Input | Outcome | Now |
|---|---|---|
| `REGION/CLASS` with as many regions as classes, with uneven classes, or `YEAR/0` (3) | Regions became classes, with at most a notice | Refused |
| A copy of the source, or `test/`, beside the classes (2) | An extra class | Refused |
| A NAS's `@eaDir` | An extra class, and thumbnails as images | Ignored |
| `x_mask.png` beside `x.png`; one file per band (2) | Each file an image | Refused |
| RGB with near-infrared, or VV and VH, as PNG from GDAL (2) | The last band dropped, with a notice | Kept |
| JPEG 2000 with its no-data value in `.aux.xml` | 65535 read as data | Masked; `.msk` too |
| Digital numbers mixed with reflectances | One scale for both, with a notice | Refused |
| NPZ label -1 beside 0 and 1 | A class | Refused |
| Node ids `1` and `1.0` | Two satellites | One |
| HDTN's `rate` in Mbit/s; an `.npy` batch of one image (2) | Refused | Read |

| Command sequence | Outcome | Now |
|---|---|---|
| A sweep after a change to an environment variable that the policy reads | The stale result | Repeated |
| `resume` after an edit to `rounds.csv`, with a hard link to the model | Both overwritten | Both kept |
| A policy that calls `sys.exit(0)`, or parses arguments on import | `plan` exits 0 without output; tracebacks | Exit 2 |
| A policy that raises after round 1 | Three tracebacks | Exit 2 with its file and line |
| A module that ends in a softmax | Accepted | Refused |
| `resume` of a killed run without its `-wal` file | The right message after a traceback | The message alone |
| `ground.flops = 1` | Exit 3, blaming the contacts | Unchanged |

These were right at once: a changed JSON file with an old modification time; a replaced initial model;
eight commands aimed at existing files; a killed run unpacked under `n é#?%`; a changed input and an
earlier horizon on `resume`; contacts in Unix time; an uplink of 1 bit/s; a battery at its reserve; a
policy that prints under `--json`; and modules with a GRU and weight normalization, `view` or `squeeze`.

## Second batch: 30 files on the repaired code
24 were right or refused with their cause. Six were misread:

| Input | Outcome | Now |
|---|---|---|
| `REGION/SPLIT/CLASS`, `REGION/YEAR/CLASS`, `REGION/CITY/CLASS` (3) | Regions became classes | Refused |
| Landsat's `_B2.TIF` band files | Each file an image | Refused |
| GeoTIFFs of which half declare an offset of -1000 | Offsets ignored | Refused |
| A contact column `owlt` without a unit | Light time 0, with a notice | Refused |

The wrong guess was that comparing the level below the classes suffices; all levels are now compared.
No rule finds every layout, so `data.class_depth` states the level, and the rules lean to refusal:
grid cells named `t_B1` and `t_B2` are refused as bands. Declared offsets are not applied, because that
would change the inputs of stored models. No third batch was tried, and the rate of failures (22% and
then 20%) suggests that one would find more.

## Several hosts
- The connection token has three hashes: run, code and job. A launcher that refuses a peer of its own
  run exits 2 after 5 s, in which the peer refuses it too. One that already takes part in the job goes
  on. Publishing the hashes in etcd was rejected without a trial: a failed start leaves stale keys.
- A finished run's log returns to etcd from host 0's copy, with the head written last. The copy of a
  stopped run is never restored, since other hosts may have committed more.

## Estimates
The memory estimate added the retained memory of one candidate algorithm to the transient memory of
another, with all satellites at their peak together. On the 1.8-million-parameter perceptron, about 0.3
(fedavgm) to 0.6 (soap) of the transient memory coincided. The estimate now takes the forecast's
algorithms and a share of 0.7. A run that switches to another algorithm can exceed it.

`benchmarks/resource_estimates.py`, without a pilot, 16 satellites unless stated, one run each at a load
average of about 300. Peaks are in MiB. The constants were fitted to the first two rows only.

| Job | Rounds | Memory | Estimate over peak | Disk | Estimate over peak |
|---|---|---|---|---|---|
| Perceptron, 1.8 million parameters | 7 | 1,058 | 1.31 | 228 | 1.42 |
| The same, fedavgm | 6 | 870 | 1.50 | 104 | 2.72 |
| CNN, 0.8 million | 13 | 690 | 1.60 | 119 | 1.71 |
| CNN, 2.8 million, kfac | 11 | 1,903 | 1.11 | 259 | 1.55 |
| Perceptron, 0.4 million, fedadam | 73 | 560 | 1.16 | 152 | 0.66 |
| `conv_net` | 12 | 579 | 1.11 | 34 | 1.36 |
| `patch_cnn`, shards | 11 | 245 | 1.19 | 15 | 1.79 |
| `patch_cnn`, scaffold, `full` | 20 | 267 | 1.09 | 28 | 1.41 |
| `mlp`, 32-pixel tiles | 354 | 302 | 1.98 | 346 | 0.39 |

After the last row, large NumPy models got a measured update too. The benchmark also began to count in
full the libraries that a run shares with other programs, which PSS had divided among them:

| Job | Rounds | Memory | Estimate over peak | Disk | Estimate over peak |
|---|---|---|---|---|---|
| Perceptron, 1.8 million, fedavgm (fitted) | 6 | 1,058 | 1.23 | 111 | 2.55 |
| Perceptron, 2.3 million, fedprox | 7 | 1,349 | 1.09 | 137 | 2.98 |
| CNN, 1.5 million | 12 | 1,142 | 1.11 | 195 | 1.55 |
| `conv_net_bn`, 32 satellites | 9 | 670 | 1.36 | 45 | 1.29 |
| `mlp`, 40-pixel tiles | 10 | 353 | 1.59 | 99 | 2.17 |
| `patch_cnn`, 24-pixel tiles | 9 | 257 | 1.21 | 162 | 1.16 |

The goal is 1.0 to 1.5. Memory was never under it. **Disk misses it in both directions.** Every round
stores a model, and outside the predictor's fit the forecast of rounds is off by a factor of three or
more, which no margin turns into 1.5. A bound needs a cap on the stored versions, but the run directory
promises every version and `check` requires them. `validate` now states the round count that it assumed.
