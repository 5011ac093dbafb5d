# A job without a damaged disk went on for hours after its target

**Symptom.** `sparse` with 5% of failed contacts reached its target at 653 s, and then polled until its horizon of 4,000 s. No tile was missing.

**Cause.** Any fault made the ground await every owner of a tile with a second copy, or every satellite if it had an archive. It also awaited each satellite that fell silent
during the polling. Recurring faults therefore refilled the set faster than reports emptied it.

**Fix.** Only a disk loses tiles. The ground polls if the scenario has a fault that damages one, if a loss has been reported, or if a satellite was silent for a reason
that the scenario does not explain. A satellite that falls silent later is awaited only if another copy of one of its tiles exists.

**Why this may read the scenario.** The mission time has stopped by then, and the rule already depended on whether the scenario had faults. The final inventory still reads every tile, so damage that nobody
reported makes the run `incomplete`, and `resume` restores it.

**Rejected.** A time limit would abandon tiles that can come back ([restoration-abandoned-after-300-s.md](restoration-abandoned-after-300-s.md)).

**Tests.** `test_job_whose_faults_damage_no_disk_ends_at_its_target` and `test_later_crashes_of_satellites_without_a_second_copy_are_not_awaited` in `tests/protocol/ground/test_final_polling.py`.
