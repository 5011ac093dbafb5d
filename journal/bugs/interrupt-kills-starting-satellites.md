# Ctrl-C during the start counted as faults of satellites

**Found by** an independent test, once: `unscheduled_fault_count` was 2 without a fault.

**Cause.** A child is in the launcher's process group from its fork until `setpgid`. A SIGINT for the group stayed pending, and killed the child when it unblocked its signals.

**Fix** (`runtime/processes/children.py`). The child discards a pending SIGINT or SIGTERM after `setpgid`. That costs two system calls.

**Test.** `test_child_discards_a_signal_to_the_launchers_process_group` in `tests/runtime/processes/test_forkers.py` raises the signal in that interval.
