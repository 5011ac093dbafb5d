# Ground passes under 30 s carried no checkpoint

**Found by** the independent test of the core.

**Symptom.** With permanent crosslinks and passes of 20 s, a leader in orbit trained 64 rounds, and the run ended with version 0.
With `aggregator = "auto"` the ground led, and no round committed.

**Cause.** A parcel's length followed the median duration of all contacts, which the crosslinks dominated. Parcels of 30 s fitted no pass.
The search assumed that an update can take several passes.

**Fix.** The router halves the parcels while they have no route. It also does if they exceed a contact of the earliest route and would arrive over
an orbit after it, since one long pass on the next day would otherwise delay every checkpoint. Leases and handovers use the same router.
The search prefers a leader in orbit if no downlink of a table can carry an update.

**Failed attempt.** A bound on the uplinks' capacity within `training.max_contact_wait_s`. They were not the limit.

**Cost.** A bundle of which only a part has a route is routed up to nine times before it is given up.

**Test.** `test_fragments_fit_short_passes_beside_long_crosslinks` in `tests/planning/leadership/test_bundle_routing.py`, and
`test_satellite_leads_if_no_pass_can_carry_an_update` in `tests/planning/forecast/test_forecast.py`.
