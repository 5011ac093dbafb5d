# Counting where tiles come from

## Problem

With `data.plane_images = "clustered"`, each of the 24 planes of `sparse` gets one cluster of each class. A cohort of
15 satellites with two classes each then has every class from about three planes. On seed 101 the run was at 0.783 after
5,000 s, against a forecast of 901 s. The planner saw balanced classes and thousands of tiles, and moved nothing.

All runs here have 1,000 tiles a satellite and a target of 0.85.

## The prediction

Tiles of one region are a cluster sample. By Kish's design effect, n tiles whose regions have the shares p are worth

    1 / n_effective = 1 / n + 0.2 · ρ · Σ (p - q)²

independent ones, where q are the fleet's shares and ρ is the intraclass correlation. The formula already knew what few tiles
cost, so this needed one constant. ρ is measured on ranks of each band's brightness, chroma, contrast and roughness. It
is 0.82 for these clusters, and 0 for a random division, so no key has to say whether regions matter.

The constant comes from 50 link-free trials: 17 with a fixed set of 3 to 23 regions, and 33 with cohorts whose members change.
The table has the mean robust loss on them. Fixed trainers without regions have about 0.8.

| Form | Loss |
|---|---|
| Changing members divide Σ (p - q)² by turnover^0.7; constant 0.17 | 1.73 |
| The same with 0.10; with 0.25 | 1.99; 1.91 |
| The same with an exponent of 1 | 2.14 |
| The part that turnover removes is added to the gradient noise; exponent 0.7; 1.4 | 1.62; 1.69 |
| **That, with an exponent of 1; constant 0.17; 0.22** | **1.54; 1.56** |

- My first form had only the lasting error. It was 1.5 to 2.5 times too fast for changing cohorts at easy targets, and
  predicted a stall at hard ones that they passed. A region that is overrepresented for a few rounds is noise, not bias.
- I gave that noise a free factor, and it was fitted as 1.01. It is now the plain variance, and the turnover has no exponent.
- Only the product of ρ and the constant is tested, on one data set with computed clusters. Real regions may differ in ways that
  these features do not show, and then ρ is too low.

## What buys coverage

These are link-free replays of the planner's real schedules for seed 101, with the whole model. Without clusters, the target took 1,717 s.

| Training on | Accuracy at 1,400 s; 3,000 s | Time |
|---|---|---|
| The cohort's own tiles | 0.733; 0.808 | |
| The same with color jitter; with twice as much | 0.722; 0.802 and 0.719; 0.805 | |
| 50 tiles of every class and region that the leader has met, at no cost | 0.826 | 2,318 s |
| The same with 15 tiles | 0.818 | 2,517 s |
| The same with 50 tiles and jitter | 0.830 | 2,549 s |

Jitter was my wrong guess: the clusters differ in color, but it gained nothing. A few tiles of each region suffice, so I tried real stocks, with
their routes and link times. Cells are seconds to the target on seeds 101, 102 and 103. > means over 3,600 s.

| Stock | Time |
|---|---|
| None, without clusters | 1,398; 1,099; 1,235 |
| By class, as before: it fills from the first two to four planes | over 4,500 |
| 12 tiles of each class and region | 3,340; > |
| That, and holders draw fewer of their own tiles | 3,389; >; > |
| **That, on a path whose labels count each class in each region** | **2,394; 2,554; 3,175** |

The path matters more than the quota. Drawing fewer own tiles gained nothing by itself, and was left out.

## The design

- **No new state.** The counts do not say which tiles are where. A satellite is taken to hold its own tiles up to its initial
  count, and received ones are taken to be an even mixture of those that others lack. That is exact enough while holders of a class receive none of it.
  A roll-out therefore needs no tile ids.
- **Shipments mix.** A sender passed on its highest ids, so a stock would lose the low planes at every handover. The ranges are
  now taken in the order of a hash. This follows from the code; its gain was not measured apart.
- **A round is rated at the job's present progress while a stock grows.** The formula gives the rounds of a whole job on the
  present tiles, which is nearly infinite for few regions. The planner therefore skipped most rounds, and the run was at 0.818 after 5,000 s.
  With the marginal rate, whose integral is the same, it reached the target after 4,802 s against a forecast of 4,691 s. Using
  that rate for all jobs made a leader with 20 tiles a class train alone, so the others keep the whole job's.

The path's constants were chosen by the predicted progress of scheduled rounds, on seed 101 and then 102:

| Variant | Progress at 1,000 s; 2,000 s | Finished after |
|---|---|---|
| 10 tiles a cell, and twice the scarce count | 0.28; 0.62 | over 3,000 s |
| 7 tiles a cell | 0.31; 0.69 | 2,868 s |
| That, with four times the stock's value | 0.30; 0.64 | over 3,000 s; 2,833 s |
| The same with 4 tiles a cell | 0.33; 0.47 | over 3,000 s |
| **7 tiles, four times the value, and links taken as three times as fast** | **0.45; 0.75** | **2,716 s; 2,199 s** |

## What falls short

A real run of seed 101 with these constants and growing kernels reached the target after 4,572 s. It moved 52,750 tiles, and used 1,021 Wh.
Its forecast was a miss of the 5,000 s horizon. That run still released its tied stage, which [scarce tiles no longer do](predictor-refit.md), and I did not repeat it.

The aim was 1.8 times the time without clusters, and it is missed by far. Growing kernels have since cut that time to 187 s on this seed, but they do not shorten the
travel to the other planes. The ratio is thus about 24. The gain is that the job now finishes.

The leader has to fetch the regions itself, because only satellites that its plans reach send tiles. A leader that could jump to any member of its
cohort would meet 180 of the 239 cells within 500 s, and 220 within 1,000 s. But a cohort of satellites with two terminals is a chain, and
1,500 tiles need 220 s to cross one of its links. With its stock, the leader has met only 110 to 140 cells after 1,000 s.

Flooding reaches 238 cells within 250 s. The next design should therefore send an order to the whole fleet as a bundle, and
let each region's holders forward a few tiles towards the leader's path. That needs transfers outside a plan, which the protocol does not have.

At commit d332f8a, with 20,000 tiles a satellite, seeds 200 to 202 took 2,337, 2,997 and 4,452 s, against 242, 305 and 247 s without clusters. That is 12 times as long.
The design is unchanged. Flooding alone would take as long as the whole job without clusters, so even that design would reach 1.8 only if training overlapped it.
