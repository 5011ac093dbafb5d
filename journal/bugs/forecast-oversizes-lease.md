# `plan` predicted a late lease, or none, on a slow uplink

**Found by** a developer, while comparing forecasts with runs for [the notices of a contact gap](forecast-prices-notices-in-contact-gap.md).

**Symptom.** With passes of 30 s at 3 kbit/s, `plan` predicted no round within 2,000 s for four satellites. The run reached its target in 28 s.
On a continuous uplink of 1 kbit/s, it predicted 180 s for a run of 42 s. The energy was up to 86 times too low.

**Cause.** `advance_snapshot` gave every lease the 20 kB that it has with 600 satellites. With four it has 2.6 kB.

**Fix.** The arrival uses the size that the energy forecast already used, up to those 20 kB. The two forecasts are now 27 s and 41 s.

**Cost.** None. Forecasts of 600 satellites and all runs are unchanged.

**Limit.** The forecast does not divide a lease among passes, so it still needs one that carries the whole lease.

**Test.** The case `short_passes` of `test_forecast_matches_the_debits_across_contact_gaps` in `tests/protocol/orbit/test_energy_forecast.py`.
