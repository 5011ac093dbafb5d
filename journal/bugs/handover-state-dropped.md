# A failed handover of several parcels discarded the model

**Found by** the independent test of the core. The successor crashed while four parcels of state travelled. Nobody led for
1,800 s, and all 20 rounds were abandoned.

**Cause.** The former leader dropped its state when it posted the bundle. A relay can lead in the successor's place only if it
holds the whole bundle, so parts of one were dropped after their failed hops.

**Fix.** The former leader keeps a copy until it serves a later epoch. A node that gives up a parcel of the handover sends it a
`HandoverFailure`, and it then opens the copy, at most once. Under a budget the parcel's own energy pays for that bundle. It is sent only
if the parcel cannot have arrived, so the successor never has the whole state, and the lease still has one spender.

Sending the state as one parcel would be simpler, but slows every large handover without a fault.

**Cost.** One copy of the state on the former leader's disk. The rounds since the last checkpoint are still lost if the
former leader is unreachable too, or if the successor fails for good after it has the whole state.

**Test.** `test_former_leader_resumes_after_a_failed_handover_of_several_parcels` in `tests/protocol/orbit/test_failed_leaders.py`.
