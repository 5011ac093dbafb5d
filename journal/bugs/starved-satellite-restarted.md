# A satellite that waited for the CPU was restarted as a loop

**Found by** running the tests of real processes on an overloaded machine, with random delays at each fork and signal.

**Cause.** The watchdog timed a runnable satellite by the wall clock. Satellites have a low priority, so other programs could keep one
from running for `cluster.stall_timeout_s`. Its restart was an unscheduled fault, which changed the result.

**Fix.** Only its CPU time counts, as it already did for the leader.

**Test.** The case `Q....` in `tests/runtime/processes/test_watchdog.py`.
