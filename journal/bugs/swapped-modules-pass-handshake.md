# Two modules with swapped contents passed the handshake

**Found by** the independent test of the module comparison. The host exited 2 after the job had started, and then refused the corrected files as changed.

**Cause.** The handshake hashed a set of contents without names. A module that executes before the first term got its final record before etcd had accepted it.

**Fix.** The handshake also hashes the contents of each package's loaded modules in the order of their file names. A refused launcher marks its new, unconfirmed
records as refused, and the next launch does not compare against them. Hosts register their records in the same order, so that one host's versions win for all modules.

**Rejected.** Hashing the names refuses equal modules whose names derive from their directories.

**Cost.** None.

**Left.** Contents that are swapped between packages, or between files that are loaded by path, are still refused only after the handshake.

**Test.** `test_handshake_refuses_swapped_module_contents` and `test_host_that_is_refused_after_the_handshake_accepts_corrected_modules` in `tests/end_to_end/deployment/test_module_comparison.py`.
