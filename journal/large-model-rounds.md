# The time and memory of a large model's round

## Problem

With pretrained ResNet-18 on 600 satellites and 8 cores, a round took 50 s and the run peaked at 41 GiB
([model workers](model-workers.md)). That is 670 ms of CPU for each satellite. In one process, its gradient on 11 tiles
took 128 ms, encoding and the checksum 85 ms, and adding a child's sum 37 ms. The rest was copies and page faults.
Every satellite held an 11 MB broadcast and a 20 MB update, and the sums of its children.

## Memory

The changes are listed in the order in which they were made, with one short run each. The first two rows are summed
PSS. The others are the kernel's total of anonymous pages, which is much cheaper to sample.

| Change | Peak GiB |
|---|---|
| Before | 41 |
| Free the update after the report; a first training queue; a heap of huge pages | 26.5 |
| One mapping of the broadcast for each host | 20.4 |
| Count requests in progress in the queue | 20.6 |
| Trim the heap after the socket queue has drained, not when the report is queued | 12.4 |

The last row hid the gain of the one before it, since the freed frames of a sum are as large as a waiting update.

- **Freed updates.** An amendment may collect an update again, so it used to stay until the next plan. An update is a
  pure function of the broadcast, the tiles and the generator's state, so the satellite keeps those and recomputes it if
  asked. It leaves the update out if the checksum differs. Mission time and energy do not change. Spilling updates to
  disk would have written 12 GB a round.
- **Shared broadcasts.** Every satellite still receives every byte over its socket. It compares them with a file of its
  host and maps that file if they are equal. Otherwise it replaces the file. No satellite can get bytes that it did not
  receive. A slot in shared memory was rejected, because a fork's broadcast could overwrite it while it is in use.
- **Training order.** Satellites reach the workers in the order of their REDUCE hops, deepest first, so a sum is
  consumed about when it arrives. Waiting for the children's sums instead was rejected on an estimate: a chain of 30
  hops would run serially for 10 s.

The queue was wrong twice. It first let everybody pass whenever a worker was idle, but a worker can look idle while it
waits for a core during the broadcast. Then it ranked only by time, and each satellite that the broadcast reached was
deeper than all before it, so each was first in turn.

All of this applies only if a host's satellites would otherwise hold over 3 GiB. Updates are freed from 2^20 parameters.

## Time

| Change | Before | After |
|---|---|---|
| Add sums plane by plane with a ripple carry, without unpacking them | 37 ms | 20 ms |
| Chunks of 2^18 instead of 2^16 values for sums and packing | 15 and 7 ms | 12 and 4 ms |
| Rotate one noise vector for all chunks of a tensor instead of drawing each | 33 ms | 13 ms |
| Minimum and maximum in one pass over memory | 2.9 ms | 2.5 ms |
| `conv_net`'s gradient on 16 tiles, with its channel scales in the BatchNorm kernel | 3.5 ms | 2.0 ms |

The machine was shared, and unchanged code was 1.2x faster in the second profile of the first and third rows.

A trimmed heap is faulted in again in every round. `reserve_huge_heap` gives glibc a free range of huge pages. At first
it gained little, because glibc preferred the free blocks that the launcher had left, and each write to one copied a
small page. The launcher now fills those before it forks.

The leader and its standbys step one after the other while the other cores idle. A step is only 0.75 s of arithmetic,
but these phases took 7 s a round, and 4 s of that cleared fresh pages. These three satellites now keep their heap.
That, and a range large enough for the server's state, raised the peak from 13.7 to 17.4 GiB. A round went from 44 to
39 s, but the machine's speed varied by more than that. Large frames lost two copies at the same time, which had been 9%
of the satellites' CPU time.

Memory bandwidth now bounds a round. One update takes 160 ms alone, and 250 to 320 ms while all 8 cores of a virtual
machine on a busy host compute one.

## Tried and not kept

| Idea | Result |
|---|---|
| The last stage's convolutions as matrix products, which reorder no weights | 80 to 82 ms for 8 tiles; 97 ms with two stages |
| `channels_last` weights | 76 to 99 ms for 8 tiles |
| No zeroing of the gradient | 80 to 76 ms, before the copy that it then needs |
| The same matrix products while all 8 cores compute | 10% of the gradient, which does not justify replacing a user's layers |
| A heap of huge pages for a coordinator that leads 60 satellites | 8.2 s a round, against 7.7 and 8.7 s without |
| bfloat16 | Not built: hosts without it would compute other models |

## Results

All runs had 8 cores of an EPYC virtual machine whose host was shared, and passed `check`. torchvision's compiled
operators, which the model does not use, were removed because they do not load with the CPU build of PyTorch.

`benchmarks/resnet_fleet.toml`, seed 0:

| Code | Wall-clock time | Rounds | Mission time | Test accuracy | Peak GiB | Disk GiB |
|---|---|---|---|---|---|---|
| cf76f80 | 628 s | 19 | 15.3 s | 0.965 | 18.0 PSS | 5.3 |
| fb7b817 | 790 s | 19 | 15.3 s | 0.967 | 18.1 PSS | 5.3 |
| 9f796ed | 708 s | 16 | 13.0 s | 0.960 | 17.9 anonymous | 5.2 |
| An earlier commit with the same rounds | 627 s | 16 | 13.0 s | 0.960 | 17.5 anonymous | 5.2 |

The PSS of the first two runs was sampled about every 20 s, which also slowed them. Their rounds differ from the others' after a small
change to the predictor. At 9f796ed, the estimates are 13.2 GiB of memory and 8.5 GiB of disk.

The jobs of `benchmarks/wall_clock.toml`, led from the ground, with old and new alternating. Cells are the median
seconds of a run's rounds after the first.

| Job | 7402c9d | 9f796ed | Ratio of medians |
|---|---|---|---|
| `conv_net`, 600 × 16 samples | 2.13, 2.48, 2.30 | 1.29, 1.31, 1.27 | 1.8x |
| ResNet-18, 60 × 26 samples | 20.1, 16.0, 16.8 | 7.1, 7.7, 7.9 | 2.2x |

The second ratio misses its aim of 2.5x. The [earlier measurement](model-workers.md) gave 2.8x with 8.2 s a round,
because the same old code then took 22 to 26 s. The old code mostly uses one core, so it probably suffers less when the
host's memory bandwidth is scarce.

## A fleet of 60

A timeline of the coordinator then showed over 1 s a round in page faults and in sending the parameters to one worker
after the other. Three changes followed, in cf76f80:

- Every model with 2^22 parameters gets the heap of huge pages, in all processes.
- Evaluation requests are sent in threads. With the first change, that took a round from 6.6 to 6.1 s on a loaded machine.
- Convolutions with over 2^19 weights get contiguous inputs, because `channels_last` transposes their weights in every
  pass. The gradient on 26 tiles went from 260 to 204 ms, and the evaluation of 64 tiles from 145 to 119 ms.

| Series | 7402c9d | cf76f80 | Ratio of medians |
|---|---|---|---|
| First machine, 5 and 4 rounds | 17.8, 16.2, 15.1 | 7.3, 6.4, 5.7 | 2.53x |
| Second machine, 5 and 4 rounds | 15.3, 14.7, 13.2 | 5.8, 5.7, 4.6 | 2.60x |
| First machine, 8 and 6 rounds | 17.3, 16.0, 13.9 | 6.2, 6.7, 6.5 | 2.48x |

That is 2.5x without a margin. The nine pairs range from 2.15x to 2.87x with a median of 2.60x, and the medians of all
nine runs give 2.45x. The last series was added on the guess that later rounds are faster, and it did not raise the ratio.
The runs of cf76f80 had its three changes, but lacked the changes to the checker and the time service just before it.

Before the third change, a round had 3.0 s of training, 1.4 s of evaluation, 0.5 s for the step and 0.4 s for writing the
state. Writing during the evaluation is the next thing to try.
