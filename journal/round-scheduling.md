# Scheduling a short round: cut-through, stripes and participants

## Problem

With store-and-forward relays and float32 tensors, reaching 600 satellites and returning took
10.6 s against a bound of 0.32 s. A one-gradient round trains for 0.2 s, so the links were nearly
all of it. In `sparse`, waiting for 80% of the satellites made a round last four minutes.

## What each change gains

The first round of `examples/lab.toml` with `kfac`, all 600 satellites and 10 samples each, as the
planner schedules it. Each row turns off one change.

| Schedule | Round (s) | Cost of turning it off |
|---|---|---|
| Everything on | 1.68 | |
| Store-and-forward | 7.74 | 4.6x |
| float32 down, 24 bits up | 3.07 | 1.8x |
| Uplinks at 1 Mbit/s, 8 bits, striped | 15.6 | |
| The same without stripes | 206 | 13x |

In `sparse`, rounds with `min_participation = 0.8` lasted 221 to 251 s. With chosen participants
they last 1.53 s and have 61 to 69 satellites, and the job needs 13 rounds instead of 12 in a
connected mesh. In `one_station` they went from 380 to 550 s to 2.8 s.

## Cut-through needs two times, the search has one

A relay's hop may start after the first chunk has arrived and must end after the last. Options:

| Option | Outcome |
|---|---|
| Bellman-Ford on (first chunk, last chunk) | Not built. A parent that improves one time can worsen the other, which leaves its children's labels infeasible. |
| Start every hop as late as possible | Not built. On alternating rates each slow link restarts the stream, so delays add up. |
| Start every hop as early as possible | Soonest, but behind a 50 s uplink all 600 radios would draw power for 50 s. |
| **One conservative label, then an exact pass** | Kept. |

The label promises the last chunk by itself and the first one a fixed overlap earlier. The exact
pass can then only be sooner, so it never misses a contact that the search accepted. It ends each
hop as early as possible going down the tree, and starts it as late as its children allow going
back up. The REDUCE forest uses the same code in negated time.

Measured with `benchmarks/link_time.py` on the reference run: 1.15 s on links against a bound of
0.70 s. The rest is mostly the carry bits of the sums at the roots.

## Stripes go to one hub

An all-gather from each uplink would save about 0.3 s of a 50 s broadcast and needs one tree per
stripe. Gathering at one hub reuses the ordinary tree. The price is that one failed relay on a
stripe's path costs the round. Stripes are unequal, one per uplink contact, filled to a common end
time. Equal stripes were the first idea; they idle every link while the one that opened last, or
carried the largest plan, finishes.

## Plans have a size before they exist

A hop must be charged its plan's encoded size, which depends on the transfers, which are packed
around the hops. Drafting again until the sizes settle would double planning time. Instead each
satellite reserves bits from its routes, and transfers that do not fit are dropped and requested
again.

Wrong guess: the search assumed that any hop may carry all parts. On 250 kbit/s uplinks and with
many transfers, only the longest contact passed that test, so nearly all plans took one uplink and
the last arrived after 17 to 60 s. Each uplink now starts with twice an equal share, and the exact
times are verified. With 368,000 tiles in one epoch the last plan arrives after 10 s.

## Other failures

- **A short lookahead hid satellites.** To avoid generating distant contacts, the search first looks
  two rounds ahead. Satellites with no link in that window counted as unable to afford one, so
  the window always seemed sufficient. They now count as absent.
- **Reaching is not training.** A window in which all satellites could report was accepted although
  none had time to train. A draft that fails now tries the next window.
- **Short rounds drain relays.** In a 60-satellite `low_energy` with `fedavgm`, rounds fell from
  about 20 s to 4 s and the mesh lost satellites in eclipse. Over 3,000 s:

| Income kept for relaying | Fewest satellites reached | Reached at the end | Samples trained |
|---|---|---|---|
| 0.15 | 50 | 54 | 831,000 |
| 0.20 | 51 | 55 | 819,000 |
| **0.25** | 53 | 56 | 809,000 |
| 0.35 | 54 | 57 | 789,000 |

  Routes still ignore battery levels until a relay cannot afford its hops. Energy-aware routes were
  not tried.
