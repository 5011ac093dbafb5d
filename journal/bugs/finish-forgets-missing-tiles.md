# An interrupted `resume` and then `--finish` dropped destroyed tiles from the summary

**Found by** the independent test of the operator's tools. Only host 1's final verification had found a corrupt tile. After Ctrl-C on the `resume` of host 0, `--finish` exited 0 without missing tiles.

**Cause.** Reopening deletes all inventories. The other hosts still had their summaries, so they uploaded none.

**Fix.** Host 0 keeps the inventories of its last summary, and uses them again if the log has no further plan (`runs/finished_inventories.py`).

**Rejected.** An upload by the finished hosts would not help if `--finish` runs only on host 0.

**Cost.** Two more reads of the log's copy for each reopening.

**Test.** `test_finish_after_an_interrupted_reopening_keeps_the_inventories` in `tests/end_to_end/host_resume/test_restored_hosts.py`.
