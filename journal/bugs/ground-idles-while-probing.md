# The ground trained nothing while it probed for the next holder

**Found by** the oracle for progress, in the simulator's seeds 15000026 and 15000554.

**Symptom.** Most of a group had crashed, and the leader returned its lease. No version followed for 925 s and more, although the former leader had a permanent station.

**Cause.** The ground probes for a quarter of the mission time so far, and for at least four epochs. It led no round meanwhile, because a round over slow uplinks would delay the next lease. That also excluded rounds of seconds.

**Options.** A shorter probing would return the lease to the isolated leader before the others answer. Allowing every round would delay the lease by a slow one.

**Fix.** The ground leads a round while it probes, if four of them fit into the probing. The probes travel with those rounds. The test's longest gap fell from 21 cycles to less than 2.
Such a round makes a version that no satellite keeps, so the next Grant needs an uplink, which is no longer than that round.

**Test.** `test_ground_leads_short_rounds_while_it_probes_for_the_next_holder`.
