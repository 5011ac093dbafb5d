# Hosts with different versions of a dynamically imported module trained together

**Found by** the independent test of the operator's tools. The job took 151 s instead of 118 s, and `check` passed.

**Cause.** The hash that hosts compare covered only the modules that import statements name.

**Fix.** It also covers the user's other modules that the launcher has loaded. The job id is unchanged, so stored runs resume. There is no cost.

**Test.** `test_hosts_with_different_dynamic_imports_refuse_each_other` in `tests/end_to_end/host_faults/test_host_membership.py`.

**Two gaps,** found by the independent test of that fix. A module that the launcher loads by its path was not compared, and equal modules were refused
if their names derived from their directories. The handshake now hashes the set of contents, including the executed files, and no names.

**Modules first imported during the job** were not compared at all. A fork now writes a pending record and blocks before it executes one. A service of its launcher
registers the hash in etcd, where the first one wins, and then approves the record or stops the launcher with exit 2. A refused host has no record, so it resumes with the right file.
Comparing after the import was rejected, since rounds would commit meanwhile. So was a request from the importing process, since one that has opened etcd must not fork.

**Cost.** With user code on several hosts, one more process per host, and about 40 ms per host for each such module. `tests/end_to_end/deployment/test_module_comparison.py` has the tests.

**Libraries and names.** The handshake also covers the versions of the libraries that the user's code imports unconditionally. Comparing all of them was rejected:
a plotting or progress library may be installed on one host only. A late module is also registered under its name, if the launch's import path leads to it.
Code that changes `sys.path` can import two files under one name. One transaction registers all keys, since a refused host would otherwise pin its wrong version under its own path.

**Left.** A library that is imported conditionally, in a function or by another library is not compared. Nor is a late module that the launch's import path does not lead to,
if its absolute and relative paths both differ between hosts.
One that the launcher itself imports late, or that is imported before the first term, is compared only after it has executed.
By reading, a round can commit before that comparison. `tests/known_issues/test_host_comparison.py` has the expected failures.
