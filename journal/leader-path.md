# The leader's path, and tiles that travel with it

All times are mission seconds on `examples/orbit.toml` at 600 satellites. *Link-free* means the real planner and real
training with tracked tile identities, but no protocol, so the way of the last checkpoints to the ground is missing.
*Real* means `run --check` with 1,000 to 2,000 tiles a satellite. Seeds are below 200, and single runs vary by 20% or
more. The trainer and the predictor changed during these measurements, so compare only figures within one row or table.

## A virtual station
A leading satellite is node `satellite_count`, joined to its host by a loopback link. The forests, probes and the router
therefore needed no second implementation. The step takes the place of the ground's round overhead.

## The path
This section and the next describe the first design. [The second](#the-second-design-for-rings) keeps its structure.

`planning/leadership/leader_path.py` runs a dynamic program over at most 250 slots, with one label per satellite. A label holds the
progress, a moving average of each class's presence, and the leader's stock of tiles. One label cannot represent the
trade between progress and stock, so labels are ranked by progress + 2 × the filled share of the stock.

Its model comes from link-free trials of `shampoo` to 0.85 with two trainers (one seed):

| Change from 200 samples a round, all classes, 10,000 tiles a class | Samples to the target |
|---|---|
| None | 20,000 |
| 60; 600 samples a round | 16,200; 30,000 |
| 1,000; 500; 250; 120 tiles a class | 18,000; 26,000; 30,000; stalls at 0.82 |
| 8; 6; 4 random classes a round | 22,000; 32,000; 66,000 |
| 4 classes that change every fourth round | 118,000 |

So a class counts as n² / (n² + 150²) present, and absent classes cost little while they rotate. The first guess, the
cube of the coverage, was far too harsh.

| Option | Result |
|---|---|
| No handover; the path (`sparse`, link-free, four seeds) | 1,460; 1,310. Most of the value is in choosing the first holder well. |
| Rounds may overrun a planned handover; they end in time for it (`sparse`, predicted) | 4,411; 2,300 |
| A stock is worth 0.5; 2; 6 jobs (`rings`, predicted, five seeds) | Within 1% on four seeds. On the fifth, 4,261; 3,768; 3,768. |
| 120; 250; 500 slots | No consistent order. The search takes 0.3; 0.4; 1.2 s of CPU time. |
| Handover to a neighbour; to any member | One of five seeds gains 14%, the others nothing. |
| A successor inherits 90% of the stock over 16 slots; all of it over 32 (`rings`, link-free, six seeds) | 3,522; 3,202 |

A satellite that sees no station within the look-ahead was first assumed to reach one at its end. Paths then ended in
planes that had none for hours. It now counts as twice the look-ahead.

## The stock
Per-satellite floors with the flow solver were tried first. `rings` then peaked at 0.63 within 4,800 s. The
leader took too few tiles from passing sources, and members left with the tiles that they had been given.

`planning/supply.py` instead divides each class among the satellites in proportion to the samples that they will draw
along the path. The demand of a later member is assigned to the leader that will meet it. A greedy search then serves the
request with the fewest tiles per draw from the nearest member that has clearly more.

- A stock sized from the predicted samples alone was 257 tiles a class, and `rings` stalled near 0.83 until 5,340 s.
  With at least 750, and a third kept for an overrun, that seed took 2,380 s. Twice the stock gained nothing
  (`rings` 3,151 against 3,193; `pairwise` 5,300 against 5,775).
- Epochs of at most 15 s instead of 40 s: 2,996 against 3,674 (six seeds). Filling 95% instead of 80% of a link: 1%.
- The first version routed within the epoch that it served, which the checker rightly reported as uncharged planning.
  Routes are now solved one epoch ahead and charged in full. `rings` then measured 3,563 instead of 2,996, though
  the predictor changed in the same step.
- Passing members hold few tiles, so the predictor took their rounds for heavy reuse, with up to 80 times the rounds.
  They are now rated with the leader's stock.

## The second design, for `rings`
The design above took 4,752 s in `rings`, against a limit of 3,300 s. In this section, link-free times include the last
downlink. *In-process* runs use the whole protocol in one process, with 1,600 to 2,800 tiles a satellite and without
`check`. All have the benchmark's start times. Times follow the ground passes, so a mean of 24 to 36 seeds still varies
by about 4% between equivalent versions.

### Result
| Job | Runs | Seconds |
|---|---|---|
| `rings` | 18 real, with 2,000 tiles a satellite, on seeds 131 to 148, which no tuning used | 2,588 (95% interval 2,326 to 2,881; worst 3,467; forecast 2,619) |
| `pairwise` | 24 in-process | 7,013 |
| `sparse` | 24 in-process | 1,241 |
| `rings` with `links.cross_plane_share = 0.1` | 12 in-process | 523, and 616 under `none` |

The goal of 2,000 s in `rings` is only 5% above the bound below, which has unlimited links.

### Where the time went
Arithmetic means of in-process runs:

| Part | First design (24 seeds) | With the [reuse rule](scarce-tiles.md) | Present design (24 other seeds) |
|---|---|---|---|
| Waiting for the lease | 23 | 23 | 75 |
| Until the leader's ring has 50 tiles of each class | 2,548 | 2,539 | 1,793 |
| From then to the first good version | 1,092 | 727 | 678 |
| From then to the third consecutive one | 201 | 123 | 82 |
| Of all that, handovers | 298 | 255 | 202 |
| Samples in rounds without; with all classes | 8,800; 45,300 | 9,000; 35,100 | 19,200; 30,100 |
| Tiles a second between planes, while another plane is in reach | 4.6 | 4.4 | 7.2 |

One cross-plane link carries 6.5 tiles a second, and a ring's link 4.9. A ring's links close for 30 s of every 270 s, so
a leader reaches 13 of its 25 satellites on average. The stock belonged to one satellite, so the search avoided moving it.

### Bounds
With unlimited links, 600 s of training after the classes have met, and the next downlink (16 seeds):

| Design | Bound |
|---|---|
| One leader path that carries all tiles | 1,910 |
| Orders and tiles are flooded, also where the leader is not | 1,710 |

Sending tiles ahead of the leader's reach would gain 10%, and nothing in half of the seeds. It needs a second ownership
protocol, so it was not built.

### What changed
- **Subnets.** The stock belongs to the satellites that persistent links join, and a handover among them keeps it.
- **A limit on progress.** Progress converges to a limit that follows from the tiles of each class. The formula is a rough
  fit to the trials in [scarce-tiles.md](scarce-tiles.md): nine classes reach about 0.6, eight 0.4, and ten need about 70
  tiles each to reach 1.
- **Subnets are supplied first,** with the class that they lack most as a whole. Tiles for later subnets move only forward.
- **Handovers go to neighbors,** end one slot before their contact does, and are refused without twice their link time.

Each row changes one thing. They were measured on different intermediate versions, so compare only within a row.

| Change (link-free unless stated) | With; without |
|---|---|
| The limit on progress, instead of the recency model (24 seeds) | 2,518; 2,921 |
| Subnets are supplied first (25 seeds, with the beam search below) | 2,499; 2,762 |
| Handovers only to neighbors (`sparse`, `none`, 10 seeds) | 1,310; 1,493 |
| The spare slot before a contact ends (in-process, 24 seeds) | 2,554; 3,122 |
| 500 instead of 250 slots (35 seeds). 400 was chosen. | 2,384; 2,500 |
| One threshold instead of the recency rule below (36 seeds) | 2,292; 2,431 |

In one `pairwise` run, a handover at the very end of a contact missed it, and the state travelled for 4,000 s. The first
fix refused such handovers, but the path still planned them, so the stock crossed and the leader did not. That cost
22% in `rings`, and was found only on fresh seeds: the spare slot had been removed after a test on `pairwise` alone.

### What did not help
| Option | With; without |
|---|---|
| A beam search over contracted subnets, and a second search for the leaders in them (35 seeds) | 2,615; 2,654 for one label per satellite. It took 250 more lines. |
| There, 33 labels per subnet instead of one (24 seeds) | about 2,500; 2,591 |
| A lower priority for classes that the path will meet again (25 seeds) | 2,499; 2,582 |
| Idle epochs of 45 s that outlast a ring's gaps, and rating members with the subnet's stock (36 seeds) | 2,292; 2,294 |
| Discounting short contacts and the tiles of passing subnets (35 seeds) | 2,500; 2,449. The beam search needed it: 2,615; 3,087. |
| Not lending scarce tiles to passing subnets, which sometimes leave with them (in-process, 24 seeds) | 2,550; 2,554 |
| Dividing the stock by the predicted progress instead of by time (likewise) | 2,514; 2,550 |
| Planning for 15% more progress | 2,346; 2,292. `pairwise` 6,840; 6,410. `sparse` 1,134; 1,180. |
| Twice the stock (`pairwise`, 36 seeds) | 6,959; 6,798, for 21% more energy |
| Sending three instead of five checkpoint intervals to a pass (`pairwise`, in-process, 12 seeds) | 7,532; 7,464 |

### When to take a stock
The margin was a quarter. With `links.cross_plane_share = 0.1`, a stock is predicted to save 14% but saves 38% (425
against 691, 14 seeds). Without any margin, `sparse` gained 2% for twice the energy (in-process, 1,273 against 1,296), and
one job with 200 MB tiles on 10 Mbit/s links took four times as long. The margin is now a tenth.

`pairwise` stays near one orbit. A pair draws 3.3 samples a second, so 17,000 samples take 5,100 s, and a run that misses
the passes near 6,000 s waits 2,000 to 4,000 s for the next.

### A drained leader
The path averages a battery over its whole span, so a leader on slow links could drain and then idle. It now hands over
to its most charged neighbor. With `training.aggregator = "orbit"`, two random jobs went from 29,956 to 13,937 s and from
1,161 to 872 s. Under the defaults, 115 random jobs did not change in the mean (1.003), and one took 1.46 times as long.

## Waiting for starved classes
Training pauses if the classes that recent rounds lacked make up a given share. The first version used a low share for
every policy. It helped `planned` a little and made `none` up to five times slower, which would have faked a gain.

| Share (link-free) | `pairwise`, `none` | `rings`, `none` | `rings`, `planned` (rounds) |
|---|---|---|---|
| Any | 103,000 | 47,400 | 3,307 (219) |
| 15% | 39,800 | 32,500 | |
| 35% | 27,600 | 11,700 | 2,883 (356) |
| 55% | 23,700 | 13,300 | |
| 75% | | 11,700 | |
| Never | 20,300 | over 14,100 | 3,156 (512) |

`none` has two seeds and `planned` six. The share was then 75%, or 35% with a stock. That rule and its state are now
deleted, since the planner also skips rounds that it predicts to be nearly useless. `none` went from 10,300 to 11,200 s in
`rings` and from 27,500 to 26,600 s in `pairwise` (nine seeds each), both within the noise. With a stock, a round now needs
65% of the classes. Applying the general rule there instead took 2,506 against 2,292 s.

## Reaching the ground
In a real `pairwise` run, the pass at 6,000 s carried 23 checkpoints that were thousands of seconds old, and the good
ones arrived at 8,176 s. Leaving out a checkpoint that a later one would overtake gave 6,702 s.

## Energy
- In `mixed_incomes`, satellites with little income spent much of it on relaying small rounds. Waiting until their
  links cost at most a quarter of their training gives `none` 10,500 s in 106 rounds (link-free, two seeds). A tenth was
  no better. A version that stopped waiting once any charged satellite held each class took 15,500 s in 368 rounds.
- A real run under `free` lost 1,000 s and its optimizer state to a takeover and a revocation without any fault, most
  likely because drained relays refused parcels. A margin of five model hops, and standbys that need no drained relay,
  gave 3,142 s. The earlier run was at 0.86 by then.

## Rounds
- A deadline is compared after its slack is removed, and is searched in steps of at least one sample. In `ocean`, up to
  a fifth of the satellites had been left out of a round.
- Reports on links that open late stretched some rounds from 14.9 to 17.7 s. A second, tight deadline removes them.
- The predictor is not monotone below ten samples, and `pairwise` ran over 1,200 rounds of as little as one sample.
  Rounds under 48 samples are now penalized.
- Without inter-satellite links and with a 250 kbit/s uplink, a limit of 300 s admitted one satellite of 192 to a round.
  With a limit that follows the uplink, 4 to 12 train, and the job takes 11,400 to 13,900 s (link-free). A limit of one
  orbit for every uplink was wrong: a 10 Mbit/s job then waited 1,000 s a round and took three times as long.

## Planning time
CPU time per epoch, on a busy host:

| Scenario | Median | 99th percentile | Slowest |
|---|---|---|---|
| `fast` | 24 ms | 0.13 s | 0.15 s |
| `sparse` | 37 ms | 0.4 s | 1.0 s |
| `pairwise` | 30 ms | 0.2 to 0.3 s | 1.9 to 3.9 s |
| `rings` | 30 ms | 0.2 to 0.3 s | 2 to 3 s |
| `mixed_incomes` | 30 ms | 0.2 to 0.3 s | 2 s |
| `fast` with 10,476 satellites | 0.22 s | 1.2 s | 1.3 s |

## Ablations of standbys, idle epochs and bundle routes
Each heuristic of `scheduling/standbys.py`, `scheduling/waiting.py` and `bundle_routing.py` was removed by itself from
commit 9965773, and a test fails without each. Only the [wait limit that follows the uplink](#rounds) already had a
measurement of its own, which was not repeated.

The runs are in-process, with real training, the benchmark's start times and seeds from 2. The job `mesh` is `orbit.toml`
with two planes of 12 satellites, links of up to 5,000 km, 300 tiles a satellite in `shards`, 2 tiles a second, policy
`none`, `shampoo`, a leader in orbit, a target of 0.7 and a horizon of 30,000 s. The other jobs change it as follows.

| Job | Change |
|---|---|
| `low` | Batteries start at 49 Wh, with 30 Wh an orbit and no eclipse loss. |
| `step` | As `low`, with 20 GFLOP/s for the server's step and 0.5 tiles a second. |
| `costly` | As `low`, but from 54 Wh, with 20 Mbit/s crosslinks and 0.5 tiles a second. |
| `gap` | As `low`, but one plane, from 48.1 Wh with 22 Wh an orbit, led from the ground over 20 Mbit/s. |
| `fault` | There are 0.5 random crashes, pauses and link drops an epoch. |
| `crash` | The leader crashes at 120 s for 3,000 s, at 0.5 tiles a second. |
| `rare`; `small` | One plane at 0.5 tiles a second; one of nine satellites with `iid` labels at 0.2. |
| `slow`; `crawl` | Downlinks of 1 Mbit/s at 0.2 tiles a second; of 300 kbit/s at 0.05. |
| `short` | As `slow`, with contacts of at most 25 s and 1 s of setup. |

A ratio is the geometric mean of the mission time without the rule over that with it, so a ratio above 1 is a gain. The
figure after ± is the standard error of its logarithm. Counts are sums over the seeds. The jobs were chosen so that the
rules apply, and say nothing about 600 satellites. With three seeds, a gain is only an indication.

### Rules with a gain
| Rule | Job (seeds) | Ratio | Other effects without the rule |
|---|---|---|---|
| A bundle avoids the links of earlier bundles | `mesh` (3) | 2.10 ± 0.27 | In `slow`, two seeds give 3.9, and the third exceeded the limit of 60 s of CPU time. |
| A fragment avoids the links of earlier fragments | `slow` (3); `crawl` (3) | 1.51 ± 0.30; 1.30 ± 0.20 | There are 2.2; 3.6 times as many parcel hops. One seed of each is faster. |
| A fragment lasts at most 30 s | `slow` (3); `crawl` (3) | 1.09 ± 0.04; 1.15 ± 0.08 | All six runs are slower. |
| A fragment lasts at most half a median contact | `short` (3) | 1.29 ± 0.19 | All three are slower. |
| The route search starts with a short window | `mesh` (3) | 1.00 | The runs take 50 s of CPU time instead of 20 s. |
| A small cohort has no standbys | `small` (3) | 1.23 ± 0.10 | All three are slower. |
| A role needs the energy for 15 rounds, not one | `step` (9) | 1.19 ± 0.06 | There are 122 successions instead of 41. |
| The leader reserves the energy of its step | `step` (9) | 1.06 ± 0.03 | There are 82 successions instead of 41. |
| A holder of over a quarter of a class is no standby | `rare` (9) | 1.06 ± 0.02 | |
| Standbys are the nearest satellites | `mesh` (3); `fault` (9) | 0.96 ± 0.04; 1.11 ± 0.21 | The gain is in traffic only: `mesh` has 2,282 parcel hops instead of 931. |
| Idle epochs grow with the idle time | `gap` (2) | 1.08 ± 0.07 | One seed takes 919 epochs instead of 218. A third seed exceeded the CPU limit at epoch 1,375, and needs 252 with the rule. |
| Without an uplink, the ground waits for the next one | `gap` (8 of 9) | 1.13 ± 0.12 | One seed makes up the ratio. There are 1,719 epochs instead of 1,450. |

The limit of 256 fragments trades mission time for CPU time. Jobs with 20 kbit/s downlinks exceeded the CPU limit with and
without it, so one 100 MB bundle was routed alone on three seeds. With the limit, routing takes 0.8 to 1.5 s instead of 3.6
to 6.9 s, but the bundle arrives after 44,600 to 46,600 s instead of 26,200 to 38,500 s.

### Rules without a measured gain in mission time
| Rule | Job (seeds) | Ratio | Other effects without the rule |
|---|---|---|---|
| There are standbys at all | `mesh` (3); `crash` (3); `fault` (18) | 0.89 ± 0.07; 1.02 ± 0.03; 0.85 ± 0.12 | `crash` has 12 lease records instead of 8. |
| There are two, not one | `crash` (3); `fault` (9) | 1.02 ± 0.06; 1.01 ± 0.16 | |
| Half of a small fleet is enough to have standbys | `fault` (3) | 1.05 ± 0.05 | This fleet then has no standbys, as in the first row. |
| Standbys do not train | `mesh` (3); `fault` (9) | 0.89 ± 0.07; 1.00 ± 0.15 | |
| A standby keeps its role within three hops | `mesh` (3); `fault` (9) | 0.96 ± 0.03; 0.93 ± 0.14 | |
| An unconfirmed satellite is no standby | `fault` (9) | 0.94 ± 0.09 | |
| Standbys and their relays are not drained | `low` (9) | 0.94 ± 0.13 | The [earlier gain](#energy) was measured together with the next rule. |
| Five model hops are reserved for parcels | `low` (9) | 1.07 ± 0.06 | Four seeds are slower, and four faster. |
| That margin is at most 0.2 Wh | `costly` (9) | 1.00 ± 0.05 | There are 574 epochs instead of 287, but 18 lease records instead of 46. |
| A drained leader with standbys does not train | `step` (9); `low` (3) | 1.06 ± 0.07; 0.98 ± 0.10 | |
| An idle epoch's backoff is at most 300 s | `gap` (3) | 1.00 | The runs are identical. A job with longer recharges reached its target neither with nor without the rule. |
| A long backoff ends at the next uplink | `gap` with `max_contact_wait_s = 20` (3) | 0.99 ± 0.02 | The rule cannot apply with the default of 300 s. |
| A leader in orbit does not wait for an uplink | `low` (9) | 1.05 ± 0.05 | One seed takes 1.51 times as long, and the others do not change. |
| A bundle avoids drained relays | `low` (9) | 1.06 ± 0.05 | Seven seeds are slower, and two faster. |
| A bundle avoids suspects | `fault` (9) | 1.03 ± 0.24 | |

### Rules with a measured loss
| Rule | Job (seeds) | Ratio | Other effects without the rule |
|---|---|---|---|
| A standby's links stay open for 10 s after the round | `fault` (17 of 18) | 0.73 ± 0.12 | Seed 19 ends at the horizon instead of reaching the target at 9,522 s. |
| A suspect is neither a standby nor a relay to one | `fault` (17 of 18) | 0.75 ± 0.12 | Seed 19 ends at the horizon here too. |
| With an open uplink, the ground retries after the backoff | `gap` (8 of 9) | 0.81 ± 0.08 | There are 227 epochs instead of 1,450. Seed 7 reaches the target at 4,400 s. With the rule, it has no version between 4,893 s and the horizon. |

The two ratios of `fault` share their reference runs, which range from 570 to 9,522 s. The causes of these losses were not
investigated. All rules of the last two tables are still in the code.
