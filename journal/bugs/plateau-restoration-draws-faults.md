# The restoration after a plateau drew new random faults

**Found by** the independent test of the modes, on real processes. It was a regression of [the restoration in every mode](../tile-restoration.md).

**Symptom.** 15 tiles were missing at a plateau at 243 s. The epoch that was to restore them drew two `wipe_disk` faults, and the job ended at 392 s with 40 missing.

**Cause.** Random faults spared only the epochs with `Schedule.is_restoration`, which follow a target.

**Rejected.** Setting that field after a plateau would count the epoch twice: as mission time, and in `restoration_s`.

**Fix.** Those epochs have the new field `Schedule.follows_plateau`, and draw no random faults. The job now ends at 392 s without a missing tile.

**Cost.** An optional field in format 9, which no other plan encodes.

A silent owner was [awaited only later](silent-owner-after-plateau.md).

**Test.** `test_plateau_under_a_lease_is_followed_by_the_restoration` in `tests/protocol/orbit/test_restoration.py`.
