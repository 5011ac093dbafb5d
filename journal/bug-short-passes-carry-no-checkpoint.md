# Ground passes under 30 s carried no checkpoint

**Found by** the independent test of the core.

**Symptom.** With permanent crosslinks and passes of 20 s, a leader in orbit trained 64 rounds, and the run ended with version 0.

**Cause.** A parcel's length followed the median duration of all contacts, which the crosslinks dominated. Parcels of 30 s fitted no pass.

**Fix.** The router halves the parcels while they have no route. It also does if they exceed a contact of the earliest route and would arrive over
an orbit after it, since one long pass on the next day would otherwise delay every checkpoint. Leases and handovers use the same router.

**Cost.** A bundle of which only a part has a route is routed up to nine times before it is given up.

**Test.** `test_fragments_fit_short_passes_beside_long_crosslinks` in `tests/planning/test_bundle_routing.py`.
