# A relay with all parcels of a failed handover did not lead

**Found by** reading the courier, and shown by a directed test. The former leader and the successor crashed while a relay held the
whole state. Nobody led, although the manual says that this relay does.

**Cause.** A relay opened only handovers of one parcel. For several, it told the former leader and dropped them.

**Fix.** A relay that gives up a parcel opens the handover if it holds all the others. Under a budget each parcel exists once, so
neither the successor nor the former leader can lead too.

**Cost.** None. A relay with only some parcels still tells the former leader.

**Tests.** `test_relay_that_has_received_all_parcels_of_a_failed_handover_leads` in `tests/protocol/orbit/test_failed_leaders.py`.
The case `relayed` of the former leader's test now has a faster second hop, so that its relay still holds only one parcel.
