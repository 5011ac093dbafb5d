# A parcel was restarted only after `resume`

**Found by** `test_restarts_during_random_faults_give_the_same_run[0-all]`, when a change of the heartbeats moved its restarts.

**Symptom.** Two parcels crossed a link in another order after a restart of the job, so the logs differed.

**Cause.** A parcel that was due while its satellite's disk was full starts again at the recovery. The time service noted that under the parcel's header. An overdue wake-up at the same
instant changed the header, and the note was lost. A new time service found the parcel overdue, and did restart it.

**Fix.** The time service remembers the time of each recovery, and applies the rule after every call at that time. No cost was measured, and the format is unchanged.
