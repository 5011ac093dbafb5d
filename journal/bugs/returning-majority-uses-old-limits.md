# Returning hosts trained a reopened job under its old limits

**Found by** the independent test of the fixes. While hosts 1 and 2 were paused, host 0 finished and extended the job. They trained
20 more rounds, and host 0 exited 2 without its summary.

**Cause.** Only a starting launcher compared its limits with those that host 0 had approved.

**Fix.** A coordinator that predates the Continuation makes that comparison before it acquires a term, and exits 2 on a difference (`runtime/hosts/election.py`).

**Cost.** One more read of etcd at a takeover after an earlier change of term.

**Test.** `test_majority_that_returns_after_an_extension_does_not_use_the_old_limits` in `tests/end_to_end/host_resume/test_log_identity.py`.
