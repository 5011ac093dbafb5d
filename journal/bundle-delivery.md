# Delivering bundles while relays fail

## The problem
With 15% of the satellites down, `sparse` took about seven times as long as without faults. A route to the ground has 10 to 30 relays, so nearly every route fails.
Each parcel took one route, found every failed relay by itself, and avoided it for good. The limits were 3 times for `sparse`, and for `rings` 1.5 times the same outages announced.

**Both limits still fail.** [What stands in the way](#what-stands-in-the-way) has the measurements.

## The design
| Part | Rule | File in `protocol/orbit` |
|---|---|---|
| Records | A failed, aborted or refused hop gives a record of a node or link for 120 or 300 s. Each header carries the newest 24. A completed hop ends the records that it disproves. | `failure_records.py` |
| Routes | A node that has heard of an outage within an hour adds 6 s for each relay after a route's first wait. A waiting parcel is routed again when a record covers its route, or ends. | `parcel_outbox.py` |
| Retries | If the detour is two minutes later, the hop is tried again after 1, 4, 16 and 60 s, for as long as the detour can wait. Otherwise a spare copy stays for that. | `rerouting.py` |
| Copies | A parcel has spare copies: 3 for a report, 1 for a heartbeat or renewal, and 7 for the bundles of a rescue. Where it is about to wait, half of them take another route. | `rerouting.py` |
| Duplicates | Copies merge on one contact. A relay keeps an origin's newest heartbeat, and three checkpoints if those have all entries. Headers name the last committed checkpoint, which ends the older parcels. | `parcel_outbox.py` |
| Checkpoints | While its route waits for a contact, the leader skips no checkpoint with all entries in favor of a later one. | `leader_outbox.py` |
| Timeouts | A hop ends after four times its expected duration if the link is that much slower, or has no carrier. | `link_occupancy.py` |
| First lease | A relay leads if the Grant would be over 20 s late. | `bundle_forwarder.py` |

**Copies are made only where a parcel waits.** Until then a failed hop costs 0.13 s, since every other route of the component is still open. So a connected mesh
sends hardly any copies, and a fleet without failures sends none.

**Not copied.** A leadership transfer usually has one hop, and a Grant with its model lets any satellite lead, so each copy of either would start a fork.
The fragments of a large bundle already use all downlinks and their energy. Under a budget, a bundle that costs over 0.2% of the remainder has no copies.

`check` follows each copy by its own key, so each needs its own debits at both ends. Parcels and queues have new fields with defaults, and `ParcelSent` has `copy`.

## Choosing the rules
A throwaway simulation sent one checkpoint from 100 random satellites of `sparse`, with the real contacts and outages. Each row includes those above it, unless it names another value.

| Rule | Mean delay (s) | 90% | Hops |
|---|---|---|---|
| No faults | 205 | 318 | 22 |
| Every outage known in advance, which flooding would equal | 377 | 587 | |
| One copy on the earliest route | 706 | 1,195 | 32 |
| 3, 6 or 12 s for each relay after a wait | 601, 610, 622 | 1,067, 1,117, 1,131 | 26, 24, 21 |
| 6 s for every relay instead | 645 | 1,170 | 23 |
| 6 s, and 4 copies that halve at each wait | 465 | 833 | 86 |
| 8 copies | 445 | 775 | 147 |
| 16 copies | 424 | 682 | 321 |

Records of 120 s instead of 240 s gave 565 s instead of 610 s with one copy. Random costs for each copy's relays, meant to keep the copies apart, gave 482 to 494 s against 471 s on 150 cases.

## Whole runs
These are mission seconds of `sparse` on tuning seeds. Without faults they take 211 to 453 s. Runs are deterministic, so each was made once, and `check` passed on all that finished.
Any change moves the leader onto other outages, so one seed varies about twofold, and no step below is significant by itself. Each row includes those above it, except that the last replaces the two trials.

| Seed | 0 | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 | Over the row above |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| c596d0f1 | 2,717 | 1,735 | 2,588 | over 4,920 | 1,067 | | 1,657 | 1,998 | 1,018 | 558 | 2,165 | 650 | |
| Records, retries and copies | 1,055 | 628 | 3,387 | 1,208 | 1,067 | 1,497 | 2,678 | 1,673 | 1,054 | 2,307 | 2,158 | 1,087 | 0.93 |
| No skipped checkpoints; newest three; commits without earlier reports | 980 | 629 | 2,404 | 990 | 425 | 534 | 2,439 | 1,319 | 991 | 1,581 | 1,852 | 1,010 | 0.74 |
| Trial: always carry tiles after a failure | 1,933 | | 1,023 | 490 | | | 2,432 | 1,321 | 721 | 1,574 | 1,662 | 1,011 | 0.86 |
| Trial: and search the path every 30 s | 980 | | 1,193 | 477 | | | | 750 | 991 | | 1,655 | 1,004 | 0.89 |
| Trial: the planner's rules below, and the ground's new timeouts | 1,015 | 886 | 1,190 | 952 | 412 | 446 | stopped | 915 | 977 | | | | 0.89 over the third row |

### The planner
**A wrong guess:** that delivery was most of the loss. After the second row, the model was good enough only at 983 s (geometric mean of eleven seeds), against 185 s without faults, and delivery took 240 s.
The outages cut the leader's chain to 2 to 6 satellites, which lack most classes, while the path search expects the whole chain. The leaders that happened to carry tiles needed 354 to 990 s, and the others 719 to 1,766 s.

In commit 34d30006, a leader with suspects in a split mesh multiplies the time of candidates without carried tiles by up to 3, searches its path four times as often, and doubles the expected
way to the ground. **It is not in the product.** Its gain is within the noise, while it about doubles the energy of a run that would not have carried tiles.

## Failures on the way
- **Waiting for a record's expiry** delayed recovery from a 30 s partition by 120 s, and blocked the parcels behind. New bundles now try at once, and overtake a parcel in its backoff.
- **A failed link looks like a failed relay.** Across a partition, such a record kept the ground from its only route. A completed hop now replaces the record.
- **Ignoring records to save a long detour** made parcels oscillate between two failed relays, for up to 500 hops. Only a bundle's origin may do that now.
- **Keeping the newest three checkpoints of all origins** let one fork evict another's.
- **Keeping the newest three whatever their entries** stalled a job with a small model for good, since its reports repeat only a few entries. The independent test of the bundles found that.
  The test is `test_relay_keeps_the_checkpoints_whose_entries_no_later_one_has`.
- **No copies under a budget** made an ample budget change the run, and so did copies only in its first quarter.
- **Four copies of heartbeats and renewals** were 70% of the 43,000 hops in the first 4,000 s of a run of `rings`. They now have two.
- A relay decoded a Grant to see whether it has the model. In a batch of hops it has only a placeholder, and simulator seed 4000017 crashed.

## On new seeds
```text
python benchmarks/failures DATA OUTPUT --fleet sparse --case sparse_outages --seeds 300-323
python benchmarks/failures DATA OUTPUT --fleet rings --case rings_outages --seeds 300-307
```

**`sparse`** took at least 4.1 times as long as without faults (95% interval 3.1 to 5.4, worst seed 11.0), against a limit of 3. 2 of the 24 runs had to be stopped before the target (seed 313 at 2,700 s, seed 322 at 2,870 s), and count with those times. `check` passed on all others.
The code is that of 9601d755 without 53a1b2bb, and most runs without faults are of a slightly earlier commit. The old code was not run on these seeds. It had 5.1 on the ten tuning seeds that it finished, and over 22 on another.
A run with faults takes 171 s of CPU time (geometric mean of 22), against 200 s on those ten. The planner's trial took 0.89 of the time (0.74 to 1.06) and 1.8 times the energy on 15 of the new seeds.

**`rings`** has no finished run. These four, which had the planner's trial, were stopped after 25 to 35 minutes each. The old code had an accuracy of 0.77 at 7,660 s on seed 0, where the announced outages take 5,149 s.

| Seed | 300 | 301 | 302 | 303 |
|---|---|---|---|---|
| Announced (s) | 4,643 | 6,298 | 5,287 | 4,889 |
| Stopped at (s) | 4,490 | 6,548 | 10,575 | 8,850 |
| Accuracy then, of 0.85 | 0.64 | 0.61 | 0.84 | 0.70 |

Two of them already exceed the limit of 1.5. A mission second of `rings` with outages cost two to three times the CPU time of the old code. That was not profiled.

**Without faults**, six of the nine scenarios were compared with c596d0f1, on seed 300 only and with 1,000 tiles a satellite. The ratios include the other changes of the lease and the planner up to bfcb60e6.

| Scenario | `ocean` | `water_only` | `fast` | `low_energy` | `sparse` | `mixed_incomes` |
|---|---|---|---|---|---|---|
| Time | 1.00 | 0.96 | 0.97 | 1.00 | 1.11 | 1.53 |
| Energy | 1.00 | 0.97 | 0.97 | 1.00 | 1.04 | 1.34 |

In `mixed_incomes`, the commit before this design had the same bundles and versions until it was stopped at 1,112 s, which is after the old code's end at 978 s.

## What stands in the way
**The leader's cohort.** Without faults, `sparse` has a good enough model after 185 s, mostly from rounds of 12 or more satellites. With outages, that took 983 s, of which only 44 s were such rounds.
With the planner's trial it took 584 s on eight seeds, which alone is over twice the whole job without faults. A leader sees only its own chain, so it cannot choose the unbroken ones as the planner does with announced outages.

**The way to the ground.** The longer job ends far from a station. From a random satellite, even a route that knows every outage needs 377 s, against 205 s without faults and 465 s with four copies.
More copies can therefore gain at most 90 s, for several times the hops.

**`rings`.** Outages cut each ring into arcs. The leader needs thousands of seconds to reach the satellites that meet other planes, and so does a checkpoint.
In the old and the new code, seed 0 had fewer than 20 rounds after 2,800 s.
