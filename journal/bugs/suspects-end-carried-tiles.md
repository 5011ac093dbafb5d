# A few suspects made the leader stop collecting tiles

**Found by** tracing `rings` under random faults. Seed 201 stopped carrying tiles at 22,349 s and an accuracy of 0.80, and then had no round for 6,900 s. Seed 200, and seed 301 with outages, stopped too and resumed at a later review.

**Cause.** The leader's path expects a suspect back after 120 s, but a roll-out keeps it down. The candidate with carried tiles then misses its rendezvous, and one without moves wins. These are the predicted arrivals in the two reviews, repeated from their logs:

| Review | Suspects | With carried tiles | Without | With carried tiles and no suspects |
|---|---|---|---|---|
| Seed 200 at 2,714 s | 7 | 12,731 s | 9,416 s | 3,986 s, and chosen |
| Seed 201 at 22,349 s | 12 | 24,586 s | 23,372 s | 23,372 s, and chosen |

**Options.** Never giving up carried tiles would leave a leader that is isolated for good without its way out, since it returns its lease only without them. Counting only the satellites that were suspects in two reviews would keep most, because the leader does not probe the planes that it has left.

**Fix.** A leader that carries tiles reviews its decision without its suspects. While it is cut off from a better group, it defers the review for up to 600 s, and then counts them as before.

**Cost.** Two short timelines in each epoch of such a deferral. Jobs without faults do not change. [The leads of the lease](../leads-of-the-lease.md#the-failure-benchmark) has the runs.

**Test.** `test_review_of_carried_tiles_expects_a_suspect_back_unless_the_leader_stays_isolated`.
