# Open: a copy of a killed run on etcd is unusable once the original has advanced

**Found by** the independent test of the operator's tools. `status` of the copy names the original's version, and `resume` exits 2
for a missing state file. The original is unharmed.

**Cause.** A killed run has no copy of its log in its directory, so the copy reads the original's current one.

**Not fixed.** Cutting that log at the last append in the copy's history was considered. The history can lack committed entries, and
a moved directory cannot be told from a copy, so that could publish a rollback.

**Test.** `tests/known_issues/test_host_limits.py`, an expected failure.
