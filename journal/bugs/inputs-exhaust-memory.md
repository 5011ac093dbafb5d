# Three kinds of input could exhaust the memory

## Symptom and cause
The independent test of the inputs found the first two. The third was [recorded with the manifest](../image-manifest.md#images-that-exceed-memory).

| Input | Cause | Fix |
|---|---|---|
| A workbook with formats in a distant column | All rows were built up to their last formatted cell, at 128 KiB each, before any was shortened. | Each row is shortened as it is read. |
| A source function's image above the size limit | It was encoded and decoded before its shape was tested. | The shape is tested first, by the function that tests a `.npy` file. |
| An NPZ of up to 8 GB | It was unpacked into memory, whatever the limit. | An array above a fifth of the free memory is unpacked into a mapped file, like the resized images. Its digests are verified after the decoding. |

Mapping the NPZ itself would avoid the copy, but works only without compression, and skips the zip's checksum.

## The first load of many images
The record also had a peak of 5.5 times the resized pixels, against the 5 that the test of the memory assumes. That no longer shows, so the factor stayed.
`benchmarks/manifest_scale.py` peaked at 0.44 GB for 100,000 rows and at 1.00 GB for 250,000, in one run each. A further image thus takes 3.7 kB,
which is 3.1 times its pixels. A million rows were not repeated.

## Cost
A large NPZ needs its unpacked size in the cache directory while it is first loaded.

## Tests
`test_formatted_column_of_a_workbook_needs_no_memory` in `tests/scenario/test_workbook.py`, and `test_oversized_item_is_refused_without_a_copy` and
`test_npz_may_exceed_the_memory` in `tests/datasets/test_source_limits.py`.
