# `check --observed` reported entries as lost that were in etcd

**Found by** the independent test of the operator's tools. Host 0 stopped before the other hosts, and `check` said `appended-entry-lost`.

**Cause.** `check` reads the copy that host 0 saved at its stop, and took it for the whole log.

**Fix.** In an unfinished run with standbys on several hosts, an observed entry after the copy's end is unverified, and the verdict is
`incomplete`. An entry that differs within the copy, or that a finished run lacks, is still a violation.

**Failed attempt.** The first version omitted the number of hosts, and so excused a real loss on one host.

**Rejected.** Reading etcd in the checker, which shares no storage code with the product.

**Cost.** A real loss of such entries shows only after the run has finished.

**Test.** `test_entries_after_the_copy_of_a_stopped_host_are_unverified` in `tests/checker/test_run_directory.py`.
