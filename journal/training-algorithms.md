# Training algorithms and their settings

## Problem

FedAvgM took about 950 s to 0.80 on the reference scenario, and 600 satellites were no faster than 60.
Prototypes showed that K-FAC on the server needs about 12 rounds, but they charged neither its
arithmetic nor quantization. This entry tunes the shallow models' algorithms with both charged.

## Method

`benchmarks/algorithms` runs the product's own round without links. It estimates a round's time from
`RoundCost`: 0.15 s of light time, the broadcast and the sum of an eighth of the updates at 1 Gbit/s,
training, the server step and 0.3 s on the ground. A real run at 600 satellites (`ocean`, with
`plane_images`, 2,000 tiles each) took 13 rounds and 22.1 s, against an estimate of 22.5 s.

Unless noted, figures are for `patch_cnn` on EuroSAT to 0.80, and geometric means of 2 to 4 seeds from
100. Searches used seeds below 100. One round is 8% of a run, so smaller differences are noise.

## `kfac`

Each row changes one thing, on `shards` with 300 satellites × 30 samples and 11 bits.

| Change | Rounds | Time (s) | Kept |
|---|---|---|---|
| None | 13, 15, 13 | 31.9 | |
| Factors in blocks of 65 | 13, 15, 12 | 28.9 | Yes |
| Blocks of 33 | 19, 17, 18 | 35.2 | |
| No output factor, not retuned | at most 0.75 | over 60 | |
| Factors from 10%; 100% of the samples (from 25%) | 12, 13, 14; 12, 13, 11 | 29.7; 30.7 | 30% |
| Factors averaged with decay 0.3 | 13, 13, 12 | 29.6 | Yes, with a growing span |
| Step bound 1.0 of the weights' norm (from 0.5) | 12, 12, 12 | 28.0 | 0.65 |
| A higher rate that decays faster | 12, 14, 12 | 29.5 | Yes |
| Lookahead 0.4 | 16, 17, 14 | 36.5 | |
| Final settings, 9 bits and 14 samples | 13, 12, 14 | **22.5** | |

On `mlp` to 0.65, blocks of 65, 200 and 800 took 33, 44 and 116 s. The whole factor even needed more
rounds (25 against 15).

These did not pay, against 63.9 s at 60 × 160: momentum before preconditioning (78.2), shrinking the
initial weights by 30% (66.5), orthogonalizing the whitened gradient (70.4) and doing so partly (59.9).

### Two failures that tuning on one job hid

- **Easy tasks.** On separable classes, accuracy reached 1.00 and fell to 0.52 four rounds later. The
  empirical output factor vanishes with the loss, so a step of fixed length in its metric grows without
  bound. The first guess, too little damping, was wrong. Now no step may predict more decrease than
  there is loss, and the model stays at 1.00.
- **Small, changing fleets.** With one station, 2 to 29 satellites are connected, and classes are absent
  for minutes. A rate that falls as 1/t was spent before the data arrived, and a stall rule of 10 rounds
  cut it further: all four seeds missed 0.85 within 450 s. The rate now falls as 1/sqrt(t), and a stall
  takes 20 rounds and half of the run.

| One station, `hot_spot`, to 0.85, 90 samples, 8 seeds | Unmoved (s) | Free floor of 100 (s) |
|---|---|---|
| `kfac` | 356, with one miss at 600 | 146 |
| `kfac`, shorter steps in rounds with fewer samples (not kept) | 366, one miss | 142 |
| `soap` | 441, two misses | 208 |
| `local_soap` | all miss | |

### Classes that miss a round

An absent class's logit is offset by log(1e-4), so the round does not unlearn it. With a rotating fifth
of a `shards` fleet, sorted by label, `kfac` takes 24 and 20 rounds. The prototype, without the offset,
stalled at 0.65; the offset was not measured alone here.

## Jobs outside the tuning

Skew `dirichlet`, 150 × 28 samples. FedAvgM has its settings for 40 satellites from the table below,
which on `ocean` are 1.6x slower than those for 200. Divide the ratios by that.

| Job | `kfac` (s) | FedAvgM (s) |
|---|---|---|
| 2 classes, to 0.85 | 15.5 | 127 |
| 4 classes, to 0.80 | 15.0 | 106 |
| 8-pixel tiles, to 0.70 | 18.2 | 179 |
| `mlp`, to 0.65 | 29.1 | 506 |
| Synthetic images, to 0.90 | 28.9 | 153 |
| 32-pixel tiles, to 0.80 | 28.8 | not run |
| To 0.85; to 0.88 | 59.6; 152 | not run |

## Baselines

On `ocean`, with 8 bits each way and logit adjustment.

| Algorithm | Satellites × samples | Batch | Rate | Clip | Server rate | Momentum | Time (s) |
|---|---|---|---|---|---|---|---|
| `fedadam` | 200 × 30 | 2 | 0.07 | 2 | 0.05 | 0.82 | 155 |
| `fedadam` | 40 × 67 | 5 | 0.11 | 2 | 0.034 | 0.82 | about 230 |
| `fedavgm` | 200 × 50 | 2 | 0.12 | 1.5 | 1.7 | 0.91 | 202 |
| `fedavgm` | 40 × 103 | 5 | 0.21 | 1.44 | 1.47 | 0.91 | about 325 |
| `fedprox`, weight 0.01 | 30 × 100 | 5 | 0.2 | 1.5 | 2 | 0 | 785 (one seed) |
| `scaffold` | 40 × 123 | 11 | 0.124 | 2 | 0.86 | 0.83 | about 850 (extrapolated) |
| `fedavg` | 30 × 100 | 5 | 0.2 | 1.5 | 2 | 0 | 896 (one seed) |

The rows with 40 satellites are search scores. Tuning on so few understated the baselines: a large fleet
averages out the noise of smaller batches. The last three rows would gain from that too.
`local_soap` takes 41 s at 60 × 48, and `soap` 48 s at 150 × 28 on `shards`.

## Recovery

The first rule knew only a non-finite or fourfold loss and a collapse of accuracy. Steps that are far too
long cause neither: the model just stays bad. A loss above a uniform guess's, with no new best accuracy
for three rounds, now counts as divergence too.

| Within 300 s, at 60 × 48 | No recovery | First rule | Final rule |
|---|---|---|---|
| `kfac`, 27 times its rate, step bound 10 | at most 0.59 | at most 0.71 | 119 s |
| `soap`, 7 times its rate | at most 0.69 | | 106 s |

## Changing the algorithm during a run

On one seed, three rounds of `kfac` and six of `local_kfac` reach 0.80, against seven of `local_kfac`
alone, and the reverse change loses 0.01. Changing to `soap` or `local_soap` drops a model from 0.75 to
0.46 or 0.50. Five rounds of warm-up soften that to 0.64, but it is still below 0.75 ten rounds later, so
the warm-up was removed.
