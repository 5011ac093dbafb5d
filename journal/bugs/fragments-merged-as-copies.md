# Only one fragment of a checkpoint arrived under a budget

**Found by** the test suite, after bundles got copies. No release had these two bugs.

**Symptom.** A job with an energy budget sent its final report again and again, and committed one round of three. In another job, a relay let a whole pass go by after an outage of the ground.

**Cause.** A bundle that the budget allows no copies of was marked as having none left. Relays and the ground took its fragments for copies of one parcel, and kept one.
And the record of a failed downlink delayed every contact of that link for 120 s, including the next pass.

**Fix.** Only a bundle of one parcel gets that mark. The record of a station's link delays only the pass that is open, which can cost one failed hop for each new pass.

**Tests.** `test_reason_states_the_debited_energy` and `test_relay_sends_no_checkpoint_after_a_newer_one_is_committed`.
