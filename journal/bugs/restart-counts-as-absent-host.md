# A satellite that was restarting counted as an absent host

**Found by** seed 3310599 of the simulator.

**Symptom.** A job ended 60 s after its target with one tile missing: "a host is absent". The tile's owner had crashed, and was down at two boundaries.

**Cause.** A satellite that is down without a scheduled fault was awaited for `training.max_contact_wait_s`. That key tunes the rounds, and was 5 s in this job, less than one epoch.

**Fix.** It is awaited for at least 300 s, which is that key's default. Waiting until the horizon is still wrong: see [the first fix of this wait](restoration-abandoned-after-300-s.md).

**Cost.** A job with a dead host and a short `training.max_contact_wait_s` polls for up to ten more epochs.

**Test.** `test_satellite_whose_process_restarts_after_the_target_is_restored` in `tests/protocol/ground/test_final_polling.py`.
