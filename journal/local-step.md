# A satellite's training step

## The problem

In the reference job, nearly all of the 45,000 satellite-rounds train on one tile. A profile of 0ed03b7 gave 2.7 ms for the
step: sampling, replay, augmentation, the gradient, both codecs and the addition of sums. A bare gradient with its
quantization takes 0.09 ms with warm caches, and 0.3 ms in one of 600 processes.

The time is that of the calls, not of the arithmetic. On the machine below, a NumPy call costs about 1 µs with warm caches, and 4 to
5 µs in a process that has just woken. One pass over the 13,482 parameters costs 2 to 4 µs.

All times below are CPU times on a shared Xeon with AVX-512, whose other cores were busy. Versions that are compared ran at the
same time or alternately. Compare ratios, since the load changed the absolute times by up to 2x.

## What changed

| Before | Now | Measured alone |
|---|---|---|
| The rounding noise was drawn for every element. | A window of a fixed table, at a random offset. | 22 µs in the earlier profile, now one draw |
| Each tensor and bias had its own peak, scale, noise and clip. | `TensorRounder` treats up to 65,536 values as one array. Only a tensor that fills its range is clipped. | The peaks of four tensors take 5 µs, against 3 µs for each `max` or `min`. |
| The checksum unpacked the values that had just been packed. | `IntegerUpdate` computes it first. | Unpacking five bit planes took 18 µs. |
| One `packbits` for each bit plane. | One for all. | 20 to 9 µs |
| One tile was padded to eight. | Up to four tiles are not padded. | 396 to 268 µs, cold |
| Each round zeroed a huge page for the buffers. | The first 256 KiB stay. | The release alone: 38 to 5 µs, cold |
| `default_rng([seed, satellite, version])` | A generator seeded by BLAKE2 | It took 17 µs. |
| The replay table was sorted and rebuilt through dictionaries. | It is unsorted, and a step that repeats no tile does not search it. | The update: 162 to 70 µs, cold |
| A ripple carry over every plane of both terms. | It skips the planes that the narrow term lacks. | 178 to 122 µs, cold |
| `np.split` and float conversions in the model's decoder | Precomputed slices | 310 to 188 µs, cold |

The noise table is a permutation of 65,536 evenly spaced points. Each satellite draws its own offset, so an element's noise is uniform, and
independent between satellites. The old codec already rotated one noise vector for the chunks of a large tensor.

`benchmarks/local_step.py` measures link-free rounds of 600 satellites with one tile each, including the server's step.

| Version | µs per satellite and round, in two runs |
|---|---|
| Before | 1,961; 1,981 |
| The changes above, with one decoding of the broadcast | 834; 772 |
| With batches | 459; 522 |

In 600 real processes, the wrapped functions of the step took 2,660 µs before, without the sampling of windows, and 1,420 µs now.
That was one run each, at a load average above 90. The rest is spread evenly:

| Part | µs, cold |
|---|---|
| Encoding, packing and checksum | 307 |
| Decoding the broadcast, and the class weights | 306 |
| The gradient | 268 |
| The draw, and the replay table | 254 |
| Augmentation, tally and the rest of the client | 161 |
| Adding one sum | 122 |

## Convergence

The random streams changed once. These are mean validation accuracies of link-free trials on EuroSAT, with standard errors.

| Trial | Round | Seeds | Before | After |
|---|---|---|---|---|
| `shampoo`, 200 satellites with 1 tile | 26 | 1 to 16 | 0.7601 ± 0.0020 | 0.7593 ± 0.0021 |
| | 50 | | 0.8209 ± 0.0019 | 0.8227 ± 0.0012 |
| `kfac`, 60 satellites with 4 tiles | 21 | 1 to 48 | 0.7782 ± 0.0012 | 0.7740 ± 0.0011 |
| | 40 | | 0.8127 ± 0.0011 | 0.8126 ± 0.0010 |

The third row looked like a regression of 2.4 standard errors, so it was repeated on the new seeds 49 to 112. The paired difference was then
-0.0012 ± 0.0013 in round 21, and +0.0002 ± 0.0018 in round 11. In 400 encodings of one `kfac` update, the old and new codecs had equal exact
parts and a variance of 0.1212 levels each, and their means differed only by the sampling error.

## Batches

Both engines must give the same bits, so a result may not depend on the steps that it is computed with.

| Option | Finding |
|---|---|
| Put the satellites' tiles into one matrix product. | Not built. BLAS picks its kernel by the shape, so a row's rounding could depend on the number of rows. |
| A leading axis of members, with `matmul` looping over it. | Chosen. Each member has the products that it would have alone, and the element-wise calls are shared. One tile costs 28 µs instead of 113, or 24 instead of 110 with tied taps. A single pass costs 13 µs more than it did with `dot`. |
| The same axis through rounding, packing and checksum. | Rejected after a prototype of the array calls for 7,344 values: 51 µs alone, and 30 µs in a batch of 8 to 32. The gain is about 1% of the engine's time, and every codec would need the axis. |
| Batch the replay tables. | Not built. Their lengths differ. |

`tests/training/test_step_batch.py` compares the bits on four tile shapes. It also passed with OpenBLAS's Haswell, Sandybridge and Nehalem kernels,
with NumPy's AVX-512 loops switched off.

Only `OneGradient` on a built-in model shares passes, once the whitening has its moments. All other steps share the decoded broadcast.
The guess was that batches gain mostly in the gradient. They saved 85 µs there, but about 300 µs in a trial and 700 µs in the engine. The
probable cause is that each piece of code now runs 64 times in a row, and so stays in the processor's caches.
