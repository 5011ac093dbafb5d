# An extension that exited 2 had already removed the summary

**Found by** the independent test of the operator's tools.

**Symptom.** A finished run had lost a file of the ground's tiles. `resume --set training.horizon_s=...` exited 2, and the run was no longer finished.
A lost server state had the same effect.

**Cause.** The command removed the summary and appended its Continuation before any leader had loaded its files.

**Options.** Appending the old Finish again would leave the new limits in the log, with an outcome that belongs to the old ones.
A separate list of the needed files would repeat the leader's rules for recomputing a state and rebuilding tiles.

**Fix.** On one host, the command first runs the leader's own recovery in a child process, and discards its writes. On several hosts that proves nothing,
because the leader also fetches from the others. There, a file that every host has lost is still noticed only after the Continuation.

**Cost.** One more replay of the log, and one more read of the newest state and the ground's tiles, when `resume` changes limits or reopens a job on one host.

**Test.** `test_extension_that_lacks_a_file_changes_nothing` in `tests/runs/test_lost_tensor_files.py`.
