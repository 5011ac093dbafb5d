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
