# No rescuer was found after a leader had returned its lease

**Found by** the oracle for progress, when the case of [the refused probe](refused-probe-blocks-rescue.md) ran for longer than its script.

**Symptom.** A rescuer returned its lease for a larger group, whose only gateway had crashed. The ground granted the next lease to that gateway, and then probed it until the horizon.
No version followed from 207 s on, although four healthy satellites had a permanent station.

**Cause.** After a return, `select_candidates` admits only the group that the leader could not reach, or nobody while the ground probes. Both limits outlived the grant. The probing also lasts four epochs,
and no epoch passes under a lease without a leader. The preferred group stayed the only candidate even if it had no uplink.

**Fix.** The probing ends once the ground has a holder. The group is preferred only while it has a prompt uplink without the suspects. The longest gap between versions is now 159 s.
That costs one timeline for each search on the ground after a return. The format is unchanged.

**Test.** `test_rescuer_leads_again_after_it_has_returned_the_lease_for_an_unreachable_group`.
