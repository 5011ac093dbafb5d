# On a slow uplink, an epoch restored only one class

**Found by** the runs of [every mode with a lost disk](../tile-restoration.md).

**Symptom.** 100 tiles needed 78 s of uplink. FedBuff restored 10 in each epoch of 30 s, in its first 8 s, and ended after 600 s with 10 missing. A job under a lease ended with 40 missing.

**Cause.** A plan reserves rows for the hops of the owner, but not of its relays. Each hop has 0.5 ms of slack for unforeseen rows, which is 250 bits at 0.5 Mbit/s. If a relay
was in another subtree than the owner, the plan dropped all transfers but the first.

**Rejected.** Reserving the rows at every satellite would enlarge each plan of a large fleet, on the same slow uplink.

**Fix.** If a plan drops transfers, the epoch is drafted once more with rows for the hops that the router chose. Both jobs now restore all tiles.

**Cost.** Such an epoch is planned twice.

**Test.** `test_plan_on_a_slow_uplink_has_rows_for_the_relays_of_a_restoration` in `tests/protocol/ground/test_final_polling.py`.
