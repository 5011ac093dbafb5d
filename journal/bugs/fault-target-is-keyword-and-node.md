# A fault of a satellite named `all` or `leader` hit other nodes

**Found by** a review of the exported tables.

**Cause.** In a fault schedule, the keywords silently took precedence over the names of nodes. The report's `faults` table has the same form.

**Fix.** A row with a target that is both exits 2. Other rows, and runs that have started, are unaffected. Preferring the node would silently change
schedules that meant the keyword.

**Cost.** Such a node must be renamed before a schedule can name it, or use that keyword.

**Test.** `test_fault_target_that_is_a_keyword_and_a_node_is_refused` in `tests/scenario/test_tables.py`.
