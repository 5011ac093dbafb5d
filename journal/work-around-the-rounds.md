# The work before and after the rounds

## Problem
The target for a checked reference run with an empty cache is 70 core-seconds in-process. Once the initial tiles were
references (tile-references.md), `py-spy` showed where the rest went. All times are from 4 cores of a busy AMD EPYC virtual machine,
from one or two runs each, and vary by about 30%.

The guess was forking and `check`. The largest item was instead one that the earlier study had kept cached: **decoding EuroSAT took
23 core-seconds**, of which the JPEG decoder had 3.

## Decoding
| Part | Before, s | After, s | Change |
|---|---|---|---|
| Passing results to the parent | 6.8 | 0.8 | Batches of 50 images. The parent had also built a `psutil.Process` for every result. |
| Reading the zip | 2.9 | 0.9 | Each worker had parsed the zip's directory again, which costs more with every core. |
| Decoding | 7.8 | 3.5 | A baseline file without metadata goes straight to Pillow's decoder. |
| Masks, scaling and resizing | 5.2 | 1.6 | Unsigned pixels without a mask have nothing to search. |
| **All, by `getrusage`** | **23.2** | **10.4** | The data set's fingerprint is unchanged. |

The rows are samples of two profiles under different loads, so they overstate the gains of the single parts a little.
What remains is about twice the decoder and the resampling alone.

## Other changes
| Change | Gain by itself |
|---|---|
| The link simulation skips idle work, and measures a new link once. Its contacts are bit-identical. | 1.36 s to 0.75 s for 20,000 s of 207 satellites. None for 600 satellites (0.58 s and 0.63 s), where arithmetic dominates. |
| The rollback rule reads the last 2 KiB of a journal first, and decodes from the end. | It had taken 0.35 s of `check`'s serial time. |
| Names in a zip are split without `pathlib`, and the test for band files first searches all names at once. | The parent's CPU time fell from 2.1 s to 1.7 s. |
| The normalization sums bytes exactly in blocks, without a float64 copy of each band. 3,000 random sets gave the same rounded values. | With the next row, from 1.85 s to 1.44 s in the parent. |
| A command that has just decoded its data set maps the cached file and trims its heap, as a later command would. | The launcher forks with 50 MB of anonymous memory from that step, instead of 113 MB. |

## What was left alone
- `check` takes 5.2 core-seconds, and its profile is flat: 0.8 s to decode and reread events, 0.5 s for the batteries, 0.4 s for the
  stores, 0.6 s of imports. Only a smaller history would shorten it much.
- Forking 600 satellites took 2.7 s on 4 cores, and killing them 1.1 s. Both are kernel work that already runs on all cores.
- `validate` takes 1.4 s with a cached forecast. `report` takes 9 s of CPU time once its forecasts are cached, half of it for `check`, and 26 s before.

## Forecasts of a sweep
`sweep --forecast` computes only the cell's own policy, where `plan` computes four or five and two tables. One interpreter forks a process per cell, so imports
are paid once, and the user's code of one cell cannot affect the next. Its workers claim cells one by one, because cells differ
widely in cost. A cell of the 207 satellites of `planet_like.toml` first took 11.6 s of CPU time, against 32 s for `plan`: 3.9 s to search the leader's path,
2.4 s for contacts, 2.2 s in the cost model and 1.3 s of imports.
