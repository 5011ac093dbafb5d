# A run of 0.3.0 could not be resumed on its own move table

**Found by** the independent test of the fixes. A workbook had a row that 0.3.0 read as a comment, and `resume` refused it as ambiguous.

**Cause.** Only `load_inputs` used the readers of the stored run. The planner and the forecast read the move table later.

**Fix** (`runs/resume.py`, `cli/cluster.py`). The selection covers the whole start of the host.

**Cost.** None.

**Test.** `test_ambiguous_move_table_is_still_read` in `tests/compat/test_misread_inputs.py`.
