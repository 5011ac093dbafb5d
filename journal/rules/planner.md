# The planner's rules

These are the detailed rules at commit 1e7ce313, which [the manual omits](../manual.md). Where the code or a later entry differs, that is right.
The code now says *carried tiles* for a stock, *leadership transfer* for a handover, and *lease renewal* for the ground's notice.

## The search

A tile is worth moving only to a satellite that will train with it. That happens when satellites would spend their
arithmetic on classes that are already common, when no connected group holds most classes, or when the algorithm
takes local steps, which need every class on each trainer. Otherwise the planner moves nothing.

The planner decides in three steps. A quick search proposes a few candidates, the real scheduler prices them, and the
measured pace corrects the choice during the run.

### Candidates

A candidate fixes the leader, the algorithm, the trainers, the round size and the move. The search estimates these with a
coarse cost model, in which halving the energy is worth 1% of the time and local steps must gain 20%. If the inter-satellite
links are slow, it also considers rounds without them. It proposes these candidates:

| Candidate | When |
|---|---|
| The ground leads, and a satellite leads | Always, unless `training.aggregator` names one. Under `planned`, both move nothing. |
| A leader behind slow links or drained relays | The mesh has such a group, which may have the best data or downlink. |
| A leader that can deliver before the horizon | The best path of a contact table ends after `training.horizon_s`. |
| A first leader near the satellites of a move table | The mesh is split. |
| Floors of the best size | The policy is `planned`, and the cost model predicts a gain. |
| Tiles travel with the leader | The policy is `planned`, the mesh is split, and the path search predicts a gain of 20%. A smaller gain can triple the energy. |
| `floor:100` and `full` | The policy is `planned`, and ideal data could still beat the best candidate by 5%. |

### Roll-outs

A *roll-out* runs the scheduler and the predictor under one candidate, through its rounds, transfers, handovers and last
downlinks. It computes no gradient and assumes no fault. It schedules long epochs exactly. Where rounds are short, it schedules one
and repeats it for a twenty-fourth of the job or so, within the batteries and the links' capacity.

Tiles that move beside the rounds delay a job more than its schedules show. A roll-out therefore adds 4% to the training for each
time that such transfers double the energy of the rounds.

The candidate with the earliest forecast wins, however small its lead. So the forecast of `planned` is never later than that of `none`.
If no candidate reaches the target within the horizon, the one that delivers the most progress wins. Under an energy budget,
the candidates that exceed it rank last.

A roll-out ends as soon as it cannot win. These limits bound the planner's CPU time:

- A move is skipped if the cost model, even on ideal data, takes 1.25 times as long as the best candidate. No other candidate is skipped.
- After 128 scheduled epochs, or fewer for large fleets and long epochs, a roll-out extrapolates its pace.
- Moves are tried in the order of their estimates. From about 200 satellites on, there may be time only for the first few.

`plan` also forecasts `floor:100` and `full` where they were no candidates, or were skipped. Such a forecast can be a little earlier than that of `planned`.
So can the forecast of the same job with a fixed `training.aggregator`, which changes the search.

A search with its roll-outs is charged once. The ground waits for it at the start, before a lease and after one.
Otherwise training goes on under the previous result meanwhile. The search's constants are in `planning/tuning.py`.

### Corrections

The planner compares the run with the roll-out of its decision. A wait that the roll-out has foreseen is no delay. It searches
again, at most once in each fifth of the job, if any of these holds:

- The job has lost a fifth of its time, through failed rounds or by falling behind the roll-out.
- The accuracies show that it needs a quarter more rounds than predicted.
- Suspects have returned, or the run has passed the end of the roll-out.
- The rest of the job no longer fits in the energy budget with its margin.
- The decision had a single candidate, and so no roll-out.

The new search uses the accuracies so far. It can stop or enlarge the move, and fall back to a more robust algorithm: from local steps to `kfac`, and from either to
`shampoo`. It also adds the measured delays to the candidates of the present aggregator, but no more than they have cost so far. A leader in orbit that has lost half of its time
is compared with the best other one. Another leader or aggregator, or giving up a stock, must save 10% after the cost of the change.

### Energy budgets

`training.energy_budget_wh` bounds what all satellites spend besides their idle load. The planner takes the
fastest candidate that fits with a margin of 25%, or else the most frugal, and exits 3 rather than exceed the budget. A move gets only what the rounds and the lease are not predicted to need. An epoch that does not fit first drops its moves. Only under a budget does the search price the ground
links at their own rates, with a rough count of the checkpoints. That plan may let only the
leader train, or only the satellites with an uplink. If `planned` brings such a leader its absent classes, its rounds pause for that move. A meter
enforces the budget.

### The time of planning

By default, `planner.planning_s` is `"auto"`. The charge then depends on the job's *cells*, which are its satellites times its classes.
It was fitted to the planner's CPU time, and is the same on every machine and under every policy. A satellite takes four times as long as the ground.

| Satellites and classes | A search | A routing solve or a path search |
|---|---|---|
| Up to 17,000 cells, such as 600 and 10 | 1 s | 1 s |
| 600 and 62 | 1.4 s | 1.3 s |
| 2,400 and 62 | 2.9 s | 2.2 s |
| 15,000 and 62 | 7.2 s | 2.7 s |

A search that rolls out moves can take several times the CPU time that it is charged. `"measured"` charges the real time, and a number
charges that many seconds at any size.

## Forecasts

A forecast is the roll-out of the run's first decision. If it ends before the target, the predicted time is null and a
reason is given, and the rounds and energy are those up to that end. Where rounds are repeated, the times of the listed moves are approximate.

A policy has one forecast, which `plan`, `run`, `compare` and `report` all show. If `resume` changes a stopping limit, the run's forecast
is computed again. Only `validate` schedules fewer epochs, 16 from 200 satellites on, because it needs only the number of rounds
and of moved tiles.

`plan` lists the candidates that it has compared, each with its time, moved tiles and energy. It also forecasts `none`, `floor:100` and
`full`, and more coarsely the scenario's policy under a half, a quarter and an eighth of its energy.

Under a leader in orbit, `energy_wh` includes the leases with their models, the notices, the handovers, the checkpoints, and the rounds that go on at their recent rate
until the last checkpoint has arrived, or until the leader pauses to await an evaluation. It includes the standbys' sums and steps, but not heartbeats or a new standby's copy of the state. A budget must cover all of that until the third
checkpoint after the target is sent, and the reserve for final reports, with a margin of 25% on these additions except the leases. It need not cover surplus rounds between
passes, since the leader then stops at its lease's limit. A plan that needs more ends with `reaches_target` false.
The predicted rounds are a median and get no margin, so a job that needs more of them can exhaust a budget that `plan` has approved.
The energy is that of the predicted time. If the 90% interval spans a gap between passes, a run that misses the earlier pass can spend several times as much.

`plan` splits the time into arithmetic, links, waiting for contacts, waiting for energy, and store-and-forward, which covers
leases, handovers and the last three checkpoints. Its table of algorithms lists only those that are predicted to reach the target
within the horizon.

`plan` also says if downlinking a sample and training on the ground would be sooner. With `ground.tiles_per_s`, that is the roll-out of
`downlink`. Without it, a rough estimate assumes images as difficult as EuroSAT, and downlinks that always have the needed classes and send as fast as the batteries allow.

Finally, `plan` names what limits the move:

| `limit` | Meaning |
|---|---|
| diminishing returns | Ideal data would save under 20% more. |
| links | The tiles cannot arrive in time, or there are no inter-satellite links. |
| energy, energy budget | The batteries, or `training.energy_budget_wh`, bound the move. |
| storage | The receivers are full. |
| ground contacts | Most of the run waits for an uplink. |
| policy | A fixed policy's demand is served. |
| target | The target is not reachable (exit 3). It exceeds the share of the classes that are held, the level at which all pilot trials flatten, or a built-in model's ceiling: on EuroSAT 0.93 for `patch_cnn`, 0.78 for `mlp` and 0.95 for `conv_net`. |

## The leader's path

When a satellite leads, the planner chooses the sequence of leaders that brings the finished model to the
ground soonest. It looks up to 1.5 orbits ahead, and searches again after a quarter of that path. A leader's *cohort* is
the set of satellites that links connect to it. A good path has cohorts with much arithmetic and all classes, leaders
whose batteries can pay for the server's steps, few handovers, and an end near a ground station.
The path search rates a leader by the links to the largest group of its cohort, if those are slow: they take 16 times as long as the fastest one,
or a drained relay cannot afford more. A second candidate leads from such a minor group.
Progress does not count once a contact table leaves the leader no route to the ground.

The two standbys are the nearest members that can pay for the steps, and have at most an eighth of the cohort's speed. They do not train, so a small cohort has none: it
needs 40 members, or at least 10 and half of the fleet. A leader that is planned to train alone has none either.

If the mesh is split, `planned` also considers a path on which tiles travel with the leader. This *stock* stays in the leader's *subnet*: the satellites that persistent links
join, such as a plane's ring. The leader collects up to one tile for every two samples of the job from the satellites that it
meets, the scarcest class first. It shares them with the members in proportion to the samples that they will still draw,
and sends the rest towards the next subnet of its path. Only satellites that the leader reaches can send tiles.

A handover takes place only if the link has twice the time that it needs. A leader whose battery runs low hands over
to its most charged neighbor, and the path is then searched again.

## Rounds

The BROADCAST forest has the earliest arrivals from the leader, and the REDUCE forest the latest departures that meet
the deadline, both with cut-through. Stripes are tried if the median inter-satellite link is
four times as fast as the median uplink; one failed relay on a stripe's path costs the round. Without such
links, each satellite can receive the stripes over several passes. Forests avoid suspects,
drained relays and failed links, and retry the links only if the round would otherwise take three times as long.

A satellite is eligible if it answered its last plan, holds tiles, can afford its model traffic and a batch, and
can receive the model and return its update within `training.max_contact_wait_s` each.

| Setting | Effect |
|---|---|
| `min_participation = "auto"` | The fewest satellites, from 20, that need at most 1% more rounds than all. They take turns, unless the search has chosen only the balanced ones: the others then never train. Only the chosen count as eligible, and a commit needs a quarter of them. |
| A share | A commit needs that share of the eligible. The deadline admits 20% of the rest as spares, or 50% while over 1% are suspects, but not those that would triple the round. |
| `samples_per_round = "auto"` | The deadline with the least duration × predicted rounds. Each satellite draws what its time, energy and tiles allow, [unless a few tiles would then dominate](../bugs/fast-satellite-idles-job.md). |
| An integer | The first deadline at which enough satellites draw that many, plus up to 20% for stragglers. Late, slow or drained ones draw fewer. |

If over 2,000 satellites could train, `min_participation = "auto"` first keeps only those nearest to the leader. It keeps the fewest,
from 2,000, whose predicted time to the target is within 5% of the best. It skips this step with `data.plane_images` or a manifest, because
distant satellites may then hold other images.

If a round could reach over 2,000 satellites, those without work get no plan and send no report. Work means training, standing by,
relaying, moving tiles or answering a probe. The leader therefore notices the failure of an idle satellite only when it next needs that satellite.
Satellites that capture tiles always get a plan.

A round does not wait for a class whose holders all need over ten usual rounds for one sample and the model's hops, if the target is predicted without
that class. It does with `target_class_recall`, and once the job has overrun its predicted rounds.

A commit also needs every class that its plan samples. If no round is possible, the epoch carries only probes and
transfers. The job is infeasible if no satellite owns a tile, the ground must lead and its uplinks cannot carry the
model, or a contact table has no further ground contact. It also is if one broadcast from the ground, or one sample on the fastest satellite, outlasts
both the horizon and 300 s.

With `min_participation = "auto"`, training also pauses in two cases. A round with too few classes or tiles would undo
progress, so such rounds are a quarter of the mission time apart, or at most an orbit. While the leader collects a stock, that
includes every round that lacks over a third of the classes and, under `target_class_recall`, every round that lacks a class which has been absent for a quarter of the job. It excludes a round whose trainers hold most tiles of every class, and a job whose target
is out of reach even with all tiles. If most classes
depend on drained satellites, it waits until their links cost at most a quarter as much as the training they can afford.

## Energy

Each battery is divided from the bottom up:

| Layer | Size | Spent on |
|---|---|---|
| Reserve | `energy.reserve_wh`, plus the idle load through the coming eclipses | Nothing |
| Relay reserve | Eight model hops, plus 25% of the mean net income through the next eclipse | Model traffic, probes and the satellite's own restoration |
| Training | Rounds for 1.3 × the predicted remaining time, up to one orbit | Training, and moves that save more time than the training that they displace |
| Surplus | The rest | Moves and restorations |

A model hop is priced at the median link. If uplinks are over four times as fast, rounds without inter-satellite links
price it at the uplink's rate.

## Routing

A *solve* expands the contacts over up to four time slots, approximates the linear program of all classes, and then
solves one min-cost flow per class. Each epoch packs those routes around its model hops, within the current tiles,
storage, batteries and contacts ([design](../routing.md#the-present-design)).

One solve covers at most 60,000 pairs of a satellite and a requested class. In a larger fleet it serves one region: the receivers
around the one with the most urgent requests, and the paths to their nearest senders. The next solve moves on to the next most urgent region.

Rounds make room for the tiles in two ways. Updates avoid the links that limit the move, where another path is about as
fast. A round may also last 3% longer for each 1% of the transfers whose satellites it would otherwise leave out.

A solve is charged, and an empty demand costs none. If that exceeds 10% of a round, training goes
on meanwhile; otherwise the round waits.

- A transfer starts within 230 s of its epoch. If nothing else can move, it may start later on a busy link, or at
  satellites that no newer plan could reach.
- Each deadline is chosen without looking ahead to the next round's contacts.
- Only satellites in an epoch's forests get new transfers, so those that come into ground reach later cannot be
  prepared.
- Restorations get 4% of one link's time, or one tile at a time, ahead of the moves, and then what is left. Without surplus energy that is 10% of the radio time.

## The predictor

The predictor estimates each algorithm's rounds to the target from what the satellites sample
([formula](../predictor-form.md#the-present-formula)). It predicts more rounds for a small or unbalanced batch,
for absent classes, for few distinct tiles, for tiles from few regions and for a demanding `target_class_recall`. It never reads the test split.
During a run, the validation accuracy corrects it.

Few tiles limit the accuracy that a model can reach, so they hardly slow the first rounds of a job, and slow the last ones most.
While a stock grows, each round is rated by what it adds at the job's present progress.

It sees counts, not images. It is least exact for local steps, and for targets that the tiles can barely support.
`fedavg`, `fedprox`, `scaffold` and your own algorithms share `fedavgm`'s constants. A notice names settings outside the fit.

### Regions

A model that has seen a class only in a few regions does not recognize it elsewhere. A tile's region is the `region` of its
manifest row, or else the orbital plane of its first owner. With a manifest, or with `data.plane_images = "clustered"`, the planner
measures how much the color and texture of each class differ between the regions. If that is at least 5% of their variance, two things change:

- The predictor counts the tiles of a few regions as fewer tiles. In 24 clusters of EuroSAT, any number from one region is worth about six.
- A stock takes only a few tiles of each class from each region, and the leader's path seeks the regions that it lacks.

A connected mesh needs no move, because its rounds cover all regions. At most 32 regions are distinguished, and the validation
images are assumed to come from the same ones as the tiles.

### Calibration

The constants were fitted to the built-in models with 16-pixel tiles, on the synthetic images and on six data sets of 10 to 62 classes. They
include a pretrained ResNet-18 on EuroSAT. They apply unchanged to a built-in model on the synthetic images or on EuroSAT RGB, which is recognized by its pixels.

For other jobs with up to a million parameters, `plan` and `run` first train a *pilot*. Its two or three link-free trials measure the accuracy that
the model approaches on these images, how fast it does so, and when its kernels must grow. The pilot is not charged as mission time, and it passes no weights to the
run. All policies get the same one. It is cached for other seeds and fleets with similar tile counts, unless the model or algorithm is your own code, which may read any file.
Without one (`planner.pilot = false`), the 90% interval is a factor of 3 either way.

`calibrate` is a larger pilot whose result is a file.

It trains each candidate algorithm with three floors, up to three sample sizes and `--repeats` seeds (2), on at most
`--satellites` (60) for `--max-steps` (6,000), `--jobs` at a time. It exits 3 if fewer than three trials reach the target.
A run refuses a file for another model, class count or target; calibrate again after changing the data.

## Which tiles are sent

Each downlink carries the class that the ground has least of, among those that can reach it. Tiles are relayed through the
satellites that are connected to the sender, as far as the reserves and `training.energy_budget_wh` allow. A class that lags
behind also reserves the passes of the next 15 minutes. The nearest holder sends. If images differ between planes or
regions, the holder is drawn at random instead.

The ground requests no more tiles than it can train on. While satellites capture tiles, a common class also stops at
20 times the harmonic mean of the classes' counts, or at 10,000 tiles over the number of classes if that is more.

## Rounds on the ground

The ground is the only participant of a round, which draws the classes as evenly as its tiles allow. It uses the algorithm,
stages and augmentation of a job in orbit, without quantization. Once tiles are reused, it also shifts them and varies
their colors, and `shampoo` gets more weight decay. The scenario's own `training.weight_decay` takes precedence.

Rounds follow each other until each tile has been drawn 600 times, or 1,000 times with `training.objective = "accuracy"`.
Beyond 1,000 tiles that limit falls. The ground then waits for more tiles, but trains a round whenever the mission time has grown by 5%.

| Work | Is charged at |
|---|---|
| Samples, further passes and Kronecker factors | `ground.tiles_per_s`. A smaller stage costs its share of the operations. |
| The optimizer's step | `ground.flops` |
| Evaluation and commit | `ground.round_overhead_s` for each round |
| Tiles, plans and reports | The time and energy of their hops |

## Who knows of a tile

A tile has no owner before its capture. From then on, the satellite that captured it owns it until a handoff.

The leader knows how many images each satellite will take, but not what they show. It learns the labels from the satellite's
next report, and only later rounds train on those tiles. The satellite repeats them in every report until a commit has them. If no round is
possible, the leader still polls the satellites in reach.

Training starts when the reports cover ten captures per class, or a quarter of all captures. The planner then expects each satellite to go on capturing the mix of
classes that it has reported. It decides again whenever the fleet's captures have doubled, and it moves only tiles that were reported.
The policy `full` balances the tiles that were reported so far, and `full-first` trains only once its moves have caught up with the captures. The policies `free` and `table:FILE` need all tiles at the start, and are refused.

`plan` and a run's forecast know no label at all, so they assume that all classes are equally common on every satellite. With skewed labels,
the forecast is therefore too early, and it shows none of the moves that the run will choose. A job stops on a plateau only after the reports cover 95% of the captures.

## Sessions

Every satellite in contact with a station gets a *session*: the ground sends its plan and a slice of the model, and it answers with
its report and its finished update. No model crosses a link between satellites.

- An uplink that one pass cannot finish goes on at the next pass, with the same version. An update must fit into one contact.
- A satellite that stays in contact for more than 15 minutes returns its update as soon as it has one.
- A training's energy is debited when it begins. If the reserve allows fewer samples, the satellite takes fewer.
- A fault that interrupts a training loses its update.
- The buffer and the unfinished uplinks are durable, so a coordinator's crash or a `resume` loses neither.

A step counts a tile at most once, from its current owner. The ground therefore discards an update if one of its tiles has changed
owner, or is in an update that is already in the buffer. `check` verifies every discard and every staleness weight.

A step needs `buffer_size` updates with distinct tiles. Keep it well below the number of satellites that pass a station, or the job may take no step.

The policies `none` and `planned` move no tile, because the predictor has no model of FedBuff. The other policies, and restorations, move tiles in
epochs of their own, which take at most half of the time. `plan` predicts the steps, their mean staleness and the energy, but no accuracy.
A job does not stop on a plateau.

`aggregator = "orbit"`, `whitening`, `grow_kernels = true`, `ground.tiles_per_s` and the policies `full-first` and `downlink` are refused.
