# `plan` overpriced the notices of a contact gap

**Found by** the independent test of [the forecast's uplinks](plan-omits-lease-uplinks.md), of whose repair it is a regression.

**Symptom.** With a contact table and a slow uplink, `plan` refused 2 Wh for a job that needs 1.48 Wh.

**Cause.** Each notice was routed alone, from the time at which its heartbeat left. So all notices of a gap took the next uplink, even if it had
room for two, preceded the heartbeats' downlink, or followed the horizon.

**Fix.** `_predict_notices` routes the heartbeat first, and then its notice behind the earlier ones. A heartbeat that arrives after the horizon gets none.

**Wrong guess.** That a gap has no notices. The leader queues its heartbeats, and the ground answers each: 13 at once after a gap of 290 s.
Counting no further notice before the last one arrives would have omitted them. The case `slow_pass_after_gap` covers that.

**Comparison.** On 16 contact tables, the forecast was 0.01 to 2.1 times the debits. With [the lease's size](forecast-oversizes-lease.md) also corrected, it is 0.92 to 1.05 times.

**Cost.** A second route search per heartbeat, with a contact table only. No schedule changes.

**Test.** `test_forecast_matches_the_debits_across_contact_gaps` in `tests/protocol/orbit/test_energy_forecast.py`.
