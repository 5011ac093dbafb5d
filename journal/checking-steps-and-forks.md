# Checking server steps, broadcasts and forks

## Problem

`check` repeated the server's step only for unquantized FedAvg. Under every other algorithm, a sum
that was applied twice passed, and so did a broadcast of another model. A leader in orbit makes this
worse: most rounds leave no file on the ground, three satellites take each step, and the log holds
forks that are never committed.

## Evidence for a step

| Option | Result |
|---|---|
| Repeat each step in the checker | Rejected. The checker would share the algorithm with the product, need the user's code, and need every sum stored. |
| Hashes of the parameters before and after | Links the rounds into a chain, and finds a second recorded step. It misses a second step inside one call. |
| Also the step counter that the state carries | Finds that second step. It missed a server that applies the previous round's sum again, under all 4 trainers of the test. |
| Also a running checksum that the step adds to the state | Chosen. It finds all three defects, for 8 bytes of state and one more checksum of the sum. |

The events carry no node and no epoch. The checker joins them to the log by the sum's checksum, so
the ground, a leading satellite and a standby all record the same thing. Two rounds can have one
checksum, so the join also matches the state before the step.

## Evidence for a broadcast

| Option | Result |
|---|---|
| A fixed sample of exact and decoded parameters | Not built. Tensors differ in scale by orders of magnitude, so a small sample supports no strict bound. |
| The largest and the root-mean-square error of the whole decoded vector | Finds a codec that shifts the weights by one element, under all 4 trainers. It found a broadcast that is one version old under 3. At 2 bits, the rounding hides a step. |
| The projection of the error on the last step | Not built. It is a statistical test, and rounding errors correlate with the weights, so it could fail a correct run. |
| Also the hash of the source parameters, in the broadcast's header | Chosen. It finds a stale broadcast at any width, for 8 bytes on each link. |

## Forks

The log is replayed as a tree, with one small state per entry. Only the commit by a plan's own
leader can hold reports, so ownership changes form a tree of epochs. A preorder numbering answers
"is this epoch in that chain" in constant time, and each satellite's tiles are found by applying
only its own changes. No fork needs a copy of the fleet's ownership.

The rules for bundles were written from the promises before the protocol ran. They never decode a
bundle. They ask only whether a bundle with a large enough tensor left after the fact existed, and
arrived before the fact was used. That keeps the protocol's message types out of the checker. The
price is that an unrelated bundle can stand in for the right one.

## What the first histories showed

Random fault schedules on 15 and 24 satellites found three defects in the product. A satellite held 118
tiles in storage for 110, because copies from a closed epoch were in no plan's counts. The planner
also crashed in about 1 of 6 long runs with faults, when a new leader knew fewer accuracies than the
old one. And a relay with an old disk sent two parcels on one link at once.

Most alarms were wrong guesses of the checker:

| Wrong guess | Why it is wrong |
|---|---|
| The first parcel that is sent to a node has arrived. | The node may be down or short of energy. Only its debit shows that it listened. |
| A plan's debit knows all earlier loads. | A parcel is debited when its hop ends. |
| Only the named holder or successor may lead. | A relay that cannot deliver a lease takes it. Safety rests on the ground's head alone. |
| A new lease starts from exactly the last version. | The uplink rounds it again. That rounding is now recorded and bounded like a checkpoint's. |
| A plan has one commit with reports. | After a rewind, the same leader may write another. The first is void unless something extends it. |
| A transfer hands a tile off once. | It does so once on each fork. |
| A return is a handoff like any other. | The satellite that lost the tile has no copy to retain, and an old disk may bring one back. |
| A plan's append is recorded before its publication. | The two events can be in different hosts' files. |
| Every planned class is sampled. | Replay can replace a class's only sample. With replay, the rule now asks only for a contributor with that quota. |

## Cost

One run of 600 satellites had 170 rounds, 630,000 events and 28,000 handoffs. `check` took 2.7 to 3.6 s,
about 14 CPU seconds and 320 MB on a busy machine.

The rule for retained copies looks at other satellites' past ownership. At first each backward seek
replayed from the start, which is quadratic in the epochs. Seeks now undo changes. Under the profiler
that rule fell from 18.8 to 12.2 s, and the whole check did not get measurably faster at this length.

## The searches' charge and the reserve margin

The planning charge was verified only for routing solves. The times of the strategy and path searches were inside
`planner_state`, which the checker cannot decode without sharing the planner's types. A plan now states when each search
began. To make that hard to misstate, the time must be the start of a logged plan, and the algorithm may change only
with a new search. A planner that backdated a search to an earlier plan would still pass.

`min_reserve_margin_wh` came from the log, whose levels in orbit lack other forks and the newest bundles. The summary now
integrates the history's debits, and `check` compares that with its own integral. The estimate was too high: 6.85 Wh
against 6.07 Wh in a job with 30 faults, and 16.36 against 16.17 Wh in `fast` with 1,000 tiles a satellite. There it
takes 0.4 s for 600 satellites. A running minimum in each gauge would be cheaper, but a parcel is debited only after its
hop, and other hosts' gauges do not reach host 0.
