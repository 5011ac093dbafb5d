# A job trained and evaluated on images that a disk had damaged

## Symptom
The independent test of the operator's tools zeroed one sector of a file in `inputs/` while a resumed job trained.

- In the training images, the satellites reported tiles as lost. The ground cropped them again from the same file, gave them valid
  checksums, and the job trained on them and exited 0.
- In the validation tiles, 81 of 87 versions got a wrong accuracy, and `check` passed.

The same test suspected that captures have no check at all, and found that a first start has the bug too, through the cache.

## Cause
The arrays are mapped, so any use may read the disk. Their hashes were verified only at the start.

## Options
| Option | Finding |
|---|---|
| Compare the ground's crops with the references | It covers neither captures nor the held-out tiles. |
| Copy the arrays into memory | The job would go on. But a data set may exceed the memory, which needs a second mechanism, and the runs of a grid would no longer share pages. |
| Verify the files before the summary | The log would already have the wrong accuracies and tiles. |
| **Verify the blocks that each use has read** | Chosen. It is the only one that was built. |

## Fix
The pass that verifies a file's hash also keeps a 64-bit hash of each 8 KiB block in memory, which is 0.1% of the file
(`base/mapped_arrays.py`). Rendering verifies the images that it has cropped, and an evaluation all its tiles. So do the
table of references, the pilot, the reordering for `data.plane_images`, and the hashes that name the files in `inputs/`. Each check
follows its computation, so it also covers damage during it. A mismatch ends the run with status 2, and `resume` restores the file.

Labels, tables and weights were mapped too, and some stayed views of their files. They are now read into memory and verified there.

The stored copy of a listed file is hashed whenever the user's code opens it, so each opening reads the whole file once more.

## Cost
On EuroSAT: 6 ms at the start for 29 MB, 1.4 µs for each rendered tile, and 0.2 ms for each evaluation. These are the best of three
timings of the checks alone. [File verification](../file-verification.md) lists all other files.

## Test
`tests/jobs/test_damaged_inputs.py`. Ten of its eleven cases of images failed before. The other one shows that the cache's labels were already copies.
