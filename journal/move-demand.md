# What a tile is worth

This is the design of commit 4d6373f. [joint-plan.md](joint-plan.md) replaced its valuation.

## Problem
`planned` has to turn the predictor into a value per tile, with no setting tuned per scenario.
Unless stated, times are from the real planner with the predictor standing in for training, at 60
satellites. That isolates the planner from the 10 to 40% noise between seeds, but cannot show an
error of the predictor.

## Where to linearize
Predicted rounds are convex in the total skew, so a tile's gain at the current placement overstates
the last tile of a joint move. The curves are taken at the best of twelve or more whole candidate
placements instead. Four seeds:

| Scenario | At the current placement | At the best candidate |
|---|---|---|
| ocean | 891 s, 145 Wh | 891 s, 138 Wh |
| shards | 908 s, 408 Wh | 907 s, 423 Wh |
| sparse | 1,126 s, 572 Wh | 1,124 s, 500 Wh |
| hot_spot | 915 s, 513 Wh | 912 s, 441 Wh |
| low_energy | 3,650 s, 55 Wh | 3,614 s, 27 Wh |

The gain is smaller than expected: it is energy, and time only where energy is scarce.

## Uncertain round sizes
On sparse, `floor:400` beat `planned` (1,516 s against 1,574 s). Rounds there alternated between
about 700 and 4,096 samples, and tiles were valued at about 1,100. Six seeds, first predictor:

| Share valued at 3x the samples | sparse | shards | low_energy | Moved on shards |
|---|---|---|---|---|
| 0 | 1,574 s | 933 s | 4,680 s | 3.2% |
| **0.1** | 1,519 s | 930 s | 4,686 s | 6.5% |
| 0.25 | 1,508 s | 930 s | 4,693 s | 7.8% |
| 0.5 | 1,507 s | 930 s | 4,718 s | 8.6% |

0.1 takes most of the gain, and keeps the transfer energy on shards under half of `full`'s.

## Tiles that kept moving
With the uniform sampler, breakpoints were first fractions of a satellite's held total. Every
transfer moved them, and a test still had 70 to 700 tiles an epoch in motion long after the
prediction had stopped improving. Breakpoints from the initial total end the same test after six
epochs. Tiles sent back between one pair of satellites are now at most 0.03% of those moved.

## Settings that hardly matter
- The price of an idle link (`MIN_LINK_PRICE`), 0.02 or 0.002: within 0.1%. It exists so that a hop
  is never free.
- The margin on senders' losses, 0.25 or 0: within 0.1%.
- The hop count assumed for candidates, 1, 2 or 4: within 1.3%.
- Seven breakpoints instead of ten: within 0.6%. Ending them at twice the quota instead of three
  times costs 0.7% on sparse and 1.8% on low_energy.

## Result
Four seeds. The best fixed policy is the best of `floor:25`, `floor:100`, `floor:400`,
`fraction:0.05` and `full`.

| Scenario | `planned` | Best fixed | `free` | `full-first` | Energy of `planned` / `full` |
|---|---|---|---|---|---|
| ocean | 891 s | 891 s | 887 s | 11,314 s | 138 / 1,141 Wh |
| dirichlet | 894 s | 894 s | 887 s | 14,898 s | 193 / 1,153 Wh |
| shards | 907 s | 907 s | 887 s | 14,493 s | 423 / 1,154 Wh |
| sparse | 1,124 s | 1,139 s | 1,014 s | 18,036 s | 500 / 1,259 Wh |
| low_energy | 3,614 s | 3,580 s | 3,619 s | 59,221 s | 27 / 51 Wh |
| hot_spot | 912 s | 912 s | 887 s | 7,072 s | 441 / 1,097 Wh |

The goal of 0.9x the best fixed policy on low_energy and hot_spot is out of reach: that policy is
within 3% of `free`. Fixed demands are served rarest class first, and yield energy to training, so
even `full` starts with the tiles that matter.

With real training on EuroSAT in one process, twelve seeds, geometric mean and standard error:

| Scenario | `planned` | `floor:25` | `floor:100` | `free` |
|---|---|---|---|---|
| low_energy | 4,163 s ± 3% | 4,152 s ± 2% | 4,180 s ± 2% | 3,844 s ± 2% |
| ocean | 895 s ± 2% | | 891 s ± 1% | 913 s ± 3% |
| hot_spot | 944 s ± 2% | | 919 s ± 2% | 913 s ± 2% |

On low_energy every real policy is 8% behind `free`, where the predictor expects 0 to 2%. A likely
cause, not tested, is that the predictor ignores how often the same few tiles are reused.
