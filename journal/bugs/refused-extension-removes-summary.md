# An extension that exited 2 had already removed the summary

**Found by** the independent test of the operator's tools.

**Symptom.** A finished run had lost a file of the ground's tiles. `resume --set training.horizon_s=...` exited 2, and the run was no longer finished.
A lost server state had the same effect.

**Cause.** The command removed the summary and appended its Continuation before any leader had loaded its files.

**Options.** Appending the old Finish again would leave the new limits in the log, with an outcome that belongs to the old ones.
A separate list of the needed files would repeat the leader's rules for recomputing a state and rebuilding tiles.

**Fix.** The command first runs the leader's own recovery in a child process, and discards its writes. On several hosts, a leader would also fetch
from the others. If the recovery fails, host 0 therefore asks them through etcd whether they have a file that it lacks, and refuses if none has.
If a host does not answer within 20 failure timeouts, it may still have the file, and the job is reopened as before.

**Cost.** One more replay of the log, and one more read of the newest state and the ground's tiles, when `resume` reopens a published job, or changes the limits on one host.

**Test.** `test_extension_that_lacks_a_file_changes_nothing` in `tests/runs/test_lost_tensor_files.py`, and
`test_extension_is_refused_unchanged_only_if_no_host_has_the_state` in `tests/end_to_end/host_resume/test_etcd_resume.py`.
