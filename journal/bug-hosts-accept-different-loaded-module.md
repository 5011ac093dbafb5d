# Hosts with different versions of a dynamically imported module trained together

**Found by** the independent test of the operator's tools. The job took 151 s instead of 118 s, and `check` passed.

**Cause.** The hash that hosts compare covered only the modules that import statements name.

**Fix.** It also covers the user's other modules that the launcher has loaded. The job id is unchanged, so stored runs resume. There is no cost.

**Left.** Hosts do not compare a module that only a satellite imports, after the handshake, or the versions of the libraries that the user's code imports.
The former needs hosts to exchange their `modules/` records, which was not attempted. `tests/known_issues/test_user_code.py` has the expected failure.

**Test.** `test_hosts_with_different_dynamic_imports_refuse_each_other` in `tests/cluster/test_host_membership.py`.
