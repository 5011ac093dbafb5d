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

In commit 20e1ba01, a leader with suspects in a split mesh multiplies the time of candidates without carried tiles by up to 3, searches its path four times as often, and doubles the expected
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

