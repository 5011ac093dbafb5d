# Two modules with swapped contents pass the handshake

**Found by** the independent test of the module comparison. The host exits 2 after the job has started, and then refuses the corrected files as changed.

**Cause.** The handshake hashes a set of contents without names. A module that executes before the first term gets its final record before etcd has accepted it.

**Open.** No fix was attempted. Hashing the names refuses equal modules whose names derive from their directories. Deleting a refused record is left to try.

**Test.** The expected failure `test_handshake_refuses_swapped_module_contents` in `tests/known_issues/test_host_comparison.py`.
