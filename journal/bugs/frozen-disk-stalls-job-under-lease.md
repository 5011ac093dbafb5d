# Under a leader in orbit, one host's frozen disk could stall every host

**Found by** the independent test of the operator's tools, with `fsfreeze` on one of three hosts. In three of four runs the job stopped without a warning,
for up to 70 s, and continued only after the thaw. With a leader on the ground, a freeze cost at most 6 s.

**Cause.** Under a lease, a single busy satellite counts toward neither `busy_s` nor `blocked_s`. Its launcher writes nothing, so its heartbeats went on.

**Fix.** If a satellite has been in one handler for `T` and waits for the disk, the launcher makes a synced write (`runtime/processes/watchdog.py`).
A frozen disk blocks it, and the other hosts leave it out as unreachable, unless their own disks are frozen too.

**Rejected.** Counting the wait in `blocked_s` would leave out one host when a disk that all of them share is frozen.

**Failed attempts.** Two versions probed only while no satellite of the host made progress. They still stalled, in the tenth and the sixth freeze.

**Evidence.** One run of 12 real freezes had no stall: three rounds followed each within 6 to 19 s. Under heavy CPU load, the first version
once needed over 40 s although the host was left out. That was not examined.

**Cost.** At most one synced write for each `T` of such a wait.

**Test.** `test_launcher_probes_the_disk_for_which_satellites_wait_under_a_lease` in `tests/runtime/processes/test_watchdog.py`. No test freezes a real disk.
