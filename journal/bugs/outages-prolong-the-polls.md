# Outages kept a finished job polling until its horizon

**Symptom.** With one `corrupt_disk` at 3 s and 5% of the satellites down in bursts of 30 s, a job of 11 s went on for 2,989 s. Its lost tiles were back after 88 s.

**Wrong guess.** The polls grow to 300 s, and an outage costs a satellite its whole epoch, so the long epochs seemed to be the cause.

**Cause.** Every satellite that fell silent after the target was awaited again, since its failure might have damaged its disk. The job could end only in an epoch
in which no satellite failed.

**Fix.** A satellite is awaited again only while a disk fault of the scenario can still strike, or after an unscheduled fault. The same job ends after 137 s.

**Test.** `tests/protocol/ground/test_final_polling.py`.
