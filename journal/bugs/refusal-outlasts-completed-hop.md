# Bundles avoided a relay for 300 s after one refusal, although it relayed others

**Found by** the oracle for progress, in the simulator's seeds 7042160 and 9000016.

**Symptom.** The only satellite with a station refused one parcel during a fault. Afterwards it relayed three Grants, but every heartbeat and report waited for the record of that refusal to expire. The ground revoked three healthy
leaders in turn, and no version followed for 241 s, or 24 cycles. In the second seed, a probe reached the holder at 171 s, while its Grant stayed on a detour until 310 s.

**Cause.** A completed hop ended the records of outages, but not those of refusals, which stand for a lack of energy. A parcel also avoided the contact of its own failed hop for good.

**Options.** A shorter record would make large checkpoints try a drained relay more often. Ending the record alone fixed the first seed, but not the second.

**Fix.** A completed hop without a tensor ends a refusal's record if the record covers its size. A tensor may itself have drained the relay. The waiting parcels then no longer avoid that contact, and are routed again. If the relay is still drained, that costs one refused hop.
The record that ends a refusal has the existing fields, so the format is unchanged.

**Tests.** `test_completed_hop_ends_the_refusal_of_a_parcel_of_its_size` and `test_parcel_leaves_its_detour_once_another_has_crossed_the_contact_that_refused_it`.
