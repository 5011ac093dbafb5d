# A failure of a few seconds cost a whole pass

**Found by** the independent test of stalls in split meshes.

**Symptom.** A crash of 3 s of the next relay delayed the finished model by 5,700 s. A link drop of 2 s at the start of a pass of 600 s delayed the lease by an orbit.

**Cause.** A parcel avoided a failed relay or contact for good, however late its detour was, and a waiting parcel was never routed again.

**Options.** Assuming a fixed duration of the outage loses every contact that is shorter. Always trying again loses the detours that leave at once.

**Fix.** The relay compares the detour with a retry after 1, 4, 16 or 60 s. If the retry saves two minutes, the parcel stays for as long as the detour can wait.
If the detour cannot, a spare copy stays. [The design](../bundle-delivery.md) has the rest, and the failures on the way.

**Cost.** Up to three route searches for a failed hop instead of one, and each retry is charged. The stored parcels have new fields with defaults.
The two jobs reach their targets at 321 s instead of 6,004 s, and at 5,132 s instead of 11,105 s.

**Tests.** `test_checkpoints_use_a_relay_that_has_recovered` and `test_lease_uses_a_pass_after_a_brief_link_drop` in `tests/protocol/orbit/test_bundle_delivery.py`.
