# The test of a slow disk failed once in CI

**Found by** CI: `test_host_with_a_slow_disk_is_named_left_out_and_readmitted` got the cause "has satellites that do not run" instead of "is slow".

**Cause.** The tests imitated a slow disk with `time.sleep(1)` before each sync. The watchdog asks the kernel why a process is silent. It allows 30 s
for one that waits for the disk, but only 3 s for one that sleeps, which is hung. A satellite that receives tiles syncs three times in a row: its gauge, a segment
and its journal. That is 3.0 s of sleep against a timeout of 3.0 s. On busy cores, the process is seen runnable between two syncs, which resets the timer,
so the test failed only on an idle machine.

The first guess, that syncs of 1.1 s would always fail, was wrong on busy cores: 3 of 3 runs passed. Syncs of 3.5 s gave CI's failure.

**Fix.** The imitation was wrong, since a real sync waits in state D. It now does too: `tests/support/machine/sitecustomize.py` starts a thread with `CLONE_VFORK`,
which suspends the caller in that state for the same 1 s. The assertions, limits and workloads are unchanged.

Counting each finished sync as progress was the alternative. It would add a counter to every storage path, and real disks do not need it.
