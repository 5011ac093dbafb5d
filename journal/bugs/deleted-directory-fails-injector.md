# A scheduled disk fault ended `resume` with a traceback if its directory had been deleted

**Found by** the independent test of the fixes. In 3 of 12 trials, `corrupt_disk` raised `FileNotFoundError` for a crashed satellite whose directory was deleted during a stop.

**Cause.** Only the satellite's process recreated its directory, and the injector could kill it first.

**Fix** (`runtime/faults/injector.py`). The injector recreates the directory and records the loss, as the satellite would. It costs nothing.

**Test.** `tests/runtime/faults/test_disk_faults.py`.
