# A fault keyword shadowed a node whose name differs in case

**Found by** the independent review of the reader fixes.

**Symptom.** With a satellite `Leader`, the target `leader` paused the coordinator.

**Cause.** The check for ambiguity compared exact names, whereas targets match in any case.

**Fix.** It compares folded names. The exact name `Leader` still selects the node.

**Cost.** Such a node needs another name before the keyword can be used. Started runs resume.

**Test.** `test_fault_keyword_that_matches_a_node_in_another_case_is_refused` in `tests/scenario/test_tables.py`.
