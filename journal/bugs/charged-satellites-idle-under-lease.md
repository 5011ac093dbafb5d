# `mixed_incomes` idled although a fifth of its satellites had energy

**Found by** the comparison of the nine scenarios with the last release. Seed 300 took 1,499 s, with a round every 25 s for its first 900 s.

**A wrong lead.** A bisection had pointed to 7637cd23, which changed heartbeats. The release idles in the same way, until 500 s on that seed, and takes 1,142 s.
The commit only changed when the fleet happened to leave that state.

**Cause.** If a round [wastes the energy of drained satellites](../training-while-others-charge.md), the scheduler drafts another without them. The first test used the batteries after a
lease's reserve of 0.2 Wh for parcels, but the exclusion used them before it. In one epoch, 354 satellites counted as drained and 39 were excluded. The second round was then as wasteful,
and the epoch had none. The rich satellites' income is nearly their processors' power, so they never caught up.

**Fix.** The search returns the satellites that it found drained, and exactly those are excluded. Seed 300 takes 914 s.

**Cost.** None.

**Test.** `test_charged_leader_trains_alone_if_the_reserve_for_parcels_drains_the_others` in `tests/planning/scheduling/test_round_rules.py`.
