# On a slow uplink, an epoch restored only one class

**Found by** the runs of [every mode with a lost disk](../tile-restoration.md), and separately by the independent test of the core.

**Symptom.** 100 tiles needed 78 s of uplink. FedBuff restored 10 in each epoch of 30 s, in its first 8 s, and ended after 600 s with 10 missing. A job under a lease ended with 40 missing.
In a line of 16 satellites, not even the first transfer fitted, so the same tiles stayed missing for 20,000 s.

**Cause.** A plan reserves rows for the hops of the owner, but not of its relays. Each hop has 0.5 ms of slack for unforeseen rows, which is 250 bits at 0.5 Mbit/s. If a relay
was in another subtree than the owner, the plan dropped all transfers but the first.

**Rejected.** Reserving the rows at every satellite would enlarge each plan of a large fleet, on the same slow uplink.

**Fix.** If a plan drops transfers, the epoch is drafted again with rows for the hops that the router chose, up to three times. All three jobs now restore all tiles.

Restorations beside the ground's rounds had the same mistake: on that line, 40 rounds restored none of 40 tiles. Drafting a round twice would double its planning time. So if a round drops all
its restorations, the planner's state keeps their hop counts, and later rounds reserve those rows until no tile is missing.

**Cost.** Such an epoch is planned up to four times, or the rounds' plans are larger while tiles are missing. The planner's state has one more optional field.

**Tests.** `test_plan_on_a_slow_uplink_has_rows_for_the_relays_of_a_restoration` in `tests/protocol/ground/test_final_polling.py`, and `tests/protocol/ground/test_relayed_restoration.py`.
