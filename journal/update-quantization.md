# Updates: one rounding on shared scales, and exact sums

## Problem

Updates were 64-bit fixed point, charged as 32 bits. With `kfac`, an update also holds the Kronecker
factors, and sending it back is about half of a round. Fewer bits must not cost the exact sums: they
make the aggregate independent of the forest, and let the checker verify each term by a linear checksum.

All figures are link-free runs of `benchmarks/algorithms`: `patch_cnn` on EuroSAT to 0.80, skew
`shards`, seeds from 100. [training-algorithms.md](training-algorithms.md) describes the time estimate.

## Choice

Each satellite rounds each tensor stochastically to a grid whose range the broadcast names. A sum of
n updates is ceil(log2 n) bits wider, and is packed and charged at that width.

| `kfac`, 300 satellites × 14 samples | Bits | Rounds | Time (s) |
|---|---|---|---|
| Fixed point | 64 | 13, 14, 12 | 54.0 |
| Exact sums | 12 + carry | 13, 14, 13 | 25.1 |
| **Exact sums** | **9 + carry** | 13, 14, 13 | **23.1** |
| Exact sums | 7 + carry | 15, 15, 15 | 24.5 |
| Requantizing at every relay | 12 | 12, 14, 14 | 21.1 |
| Requantizing at every relay | 10 | 14, 15, 15 | 21.8 |
| Requantizing at every relay | 8 | 25, 28, 26 | 36.5 |

Quantization gains 2.3x by itself. Requantizing was simulated on a random forest of eight trees, with
each hop's own range per tensor. Its errors do not average out over the satellites, so it needs more
bits than one rounding does, and gains only 9%. That does not pay for losing the checksum. It was a
throwaway script and is not in the repository.

## The range, first version (biased)

The server cannot know a round's magnitudes in advance, and in round 1 it knows nothing.

- Clipping single elements was not built: it can make a factor indefinite, and adds error in the
  directions that K-FAC amplifies most. A tensor beyond its range is scaled down as a whole. Each
  satellite reports its true and its encoded magnitude, and the server restores the mean's.
- The same rule solves round 1: the range is 0, so every tensor fills the grid. That round weighs all
  satellites equally, not by their sample counts.
- Later ranges are `range_headroom` times the satellites' mean largest magnitude in the round before.

| Headroom (9 bits, 150 × 60) | 2 | 1.4 | 1 | 0.01 (always fill the grid) |
|---|---|---|---|---|
| Rounds | 15, 14, 15, 13 | 13, 14, 14, 14 | 12, 12, 13, 13 | 13, 13, 15, 14 |

The guess was that scaling down half of the satellites would hurt. It does not, and resolution matters
more, so `kfac` uses 0.95. The other algorithms keep 2, which leaves the baselines' means nearly unbiased.

## Rounding noise in the factors

A sum of rounded factors has negative eigenvalues. The most negative one measures the noise, so the
server damps by at least its size. At 9 bits and headroom 2, multiples of 0.3, 1 and 2 of it took 43.1,
37.5 and 38.2 s.

## The range, second version (unbiased)

The first version was measured only on `shards`, where all satellites weigh alike. Where a few satellites
hold a rare class, their loss weights make their updates ten or more times larger, and scaling them down
cancels those weights. On such a fleet (`rare_classes`, 600 × 12 samples, target 0.85), `kfac` stayed at 0.82 to
0.84 for 150 rounds, and took 37 to 46 rounds in fixed point. That handicapped `none`.

The sum must stay exact, and a hop's size is fixed by the plan before any gradient exists.

| Option | Verdict |
|---|---|
| A large update counts as several terms and gets wider | Exact, and costs about one bit at the root, but the size is not known when hops are reserved. Not built. |
| Modular sums, so that only the total must fit | Every leaf needs about 20 bits, and one wraparound ruins a round. Not built. |
| An exponent per tensor, aligned at each relay | The sum depends on the order, and the checksum is not linear. Not built. |
| Carrying the excess into the next round | A tile's gradient would enter a round in which the satellite may not own it. Not built. |
| **Ranges that follow the largest satellite, and a count sketch of any excess** | Chosen. |

- The sketch makes the mean unbiased for any range. It has one 64-bit bucket per 128 values, which is half a bit
  a value, and new random signs in each round. Its noise has 127 times the energy of the excess, so an excess
  must be rare.
- The server sees only sums, so each satellite adds its peak to the tenth power, in ten words. The tenth root of
  the sum is between one and two times the largest peak.
- The plan gives the weights in advance. Updates are divided by the largest planned weighted sample count, so a
  rare class that joins does not overflow.
- Until [a later fix](bugs/kronecker-factors-biased.md), Kronecker factors are still scaled down as a whole beyond their range, which is now the largest peak. So they are
  not unbiased. They only precondition, and sketch noise would make them indefinite. Eight times the headroom
  for them alone changed nothing (41.4 against 39.5 rounds, at 22 bits).

Being unbiased was not enough: a grid that holds the largest update is coarse for the others. These are mean
rounds over three to twelve seeds; differences below about 10% are noise.

| Job | Fixed point | 9 bits | 10 | 11 | 12 | 14 | 16 |
|---|---|---|---|---|---|---|---|
| `kfac`, `lab.toml`'s skew, 300 × 14 | 13.0 | 14.4 | 13.6 | 13.2 | 12.7 | 12.7 | |
| `soap`, the same | 28.9 | 30.4 | 29.1 | | | | |
| `kfac`, `rare_classes` | 40.6 | 124 | | | 54.6 | 46.9 | 48.4 |
| `soap`, `rare_classes`, target 0.80 | 31.9 | 48.6 | 41.6 | | 37.9 | | |
| `soap`, 20 × 1 sample, target 0.70 | 119 to 127 | 181 | 159 | 155 | 138 | | |

So the base width was 10 bits (`kfac` [now has 12](kfac-input-factors.md), and `shampoo` 13), and `widen_updates` adds 1.75 bits for each
doubling of the largest class weight. The guess that the last row suffered from sketch noise was wrong: at 20 bits,
headroom 2 took 125 rounds and headroom 16 took 118.

## What quantization costs now

Both directions at their defaults, against no quantization, with unmoved tiles and the `pooled` sampler:

| Job | Seeds | Exact | Default | Cost |
|---|---|---|---|---|
| `shampoo`, 100 × 1, to 0.86 | 10 | 175.3 | 174.2 | none |
| `shampoo`, `rare_classes`, 600 × 1, to 0.85 | 6 | 77.5 | 82.5 | 6% |
| `fedavgm`, 60 × 256, to 0.70 | 6 | 35.8 | 35.3 | none |
| `local_soap`, 60 × 64, to 0.80 | 6 | 18.7 | 18.7 | none |
| `kfac`, `rare_classes`, 600 × 12, to 0.85 | 9 | 22.7 | 26.8 | 18% |

The last row was above the aim of 10%. On 14 seeds it took 26.9 rounds against 23.4, and 19 bits instead of 16 still
took 26.1. The peak of a few satellites varies up to fivefold between rounds, so ranges were exceeded too often. With
rare classes, the headroom is now 5 (2.5 for factors) at two more bits, which takes 24.6 rounds: 5% more than exact.
The `shampoo` rows were measured before this change.

## The width follows the sampled round

`widen_updates` took the class weights from the fleet's totals. But the `pooled` sampler balances most fleets within each
round, so those weights never occurred. `hot_spot` sent 17 bits and `ground_track` 18, while their largest weights at 16
samples a satellite are 1.04 and 1.00. With that sampler, the weights now come from its expected round of 32 samples a
satellite, or of `samples_per_round`. `rare_classes` still has a weight of 10 and keeps 18 bits. A class that is plentiful but
held by few satellites now widens updates too, which the totals missed.

| Rounds of `kfac` with output factors, four seeds | 17 bits, headroom 5 | 11 bits |
|---|---|---|
| `ground_track`, 600 × 15, to 0.80 | 11.8 | 11.9 |
| `hot_spot`, 600 × 12, to 0.86 | 21.0 | 22.7 |

A round is 14% shorter, so this gains 13% and 7% by itself. `one_station` has only 14 satellites a round, whose rounding errors
average out less: 13 bits took 70 rounds and 201 s, and 18 bits 65 rounds and 205 s (six seeds).

The width is still fixed for the job. A much larger round can exhaust a rare class: `ground_track` has a weight of 10 at 256 samples a
satellite. Its updates are then unbiased, but coarser than the rule intends. With 100 × 256 samples to 0.85, that cost nothing: 19.4 rounds at
12 bits and 19.8 at 18 (three seeds). `orbit.toml` went from 14 bits to 13, and from 1,115 s to 1,101 s (eight seeds).
