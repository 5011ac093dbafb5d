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

## The range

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
