# In an extension of a run of 0.3.0, a `stale_disk` fault restored the current disk

**Found by** [the fix of the skipped faults](horizon-extension-skips-fault.md). After the fault, the satellite's journal had 1,296 bytes instead of 0.

**Cause.** 0.3.0 deleted `injector/` with the old disks when a run finished, and the injector then copied the disk again.
That also affects a later fault whose `duration_s` reaches back before the end.

**Fix** (`runs/fault_checkpoint.py`). The old disk no longer exists, so `resume` exits 2 and names the fault. A horizon before a later fault is still accepted.

**Cost.** Such a run cannot be extended beyond the fault.

**Regression.** The independent test of the hosts' fixes found that `resume` also refused to restore the tiles of a run that had reached its target, for a fault
that was 2,900 s away. A restoration is now always accepted (`test_restoration_does_not_need_the_old_disk_of_a_later_fault`). If it does reach the fault,
that restores the disk as it was at the reopening. The results up to the target do not depend on it.

**Test.** `test_extension_is_refused_if_a_stale_disk_fault_has_lost_its_old_disk` in `tests/runs/test_lifecycle.py`.
