# Open: under a leader in orbit, one host's frozen disk can stall every host

**Found by** the independent test of the operator's tools, with `fsfreeze` on one of three hosts. In three of four runs the job stopped without a warning,
for up to 70 s, and continued only after the thaw. With a leader on the ground, a freeze cost at most 6 s.

**Cause, from reading and one process dump.** Under a lease, a single busy satellite counts toward neither `busy_s` nor `blocked_s` (`runtime/watchdog.py`).
After 20 `T` the launcher kills it and sleeps until it exits (`runtime/children.py`), so the host's heartbeats go on for another 20 `T`.

**Not fixed.** Counting a satellite once it has waited for its disk for `T` should leave the host out. That was not tried. It needs a test
on a real frozen disk, and one that a leading satellite's ordinary syncs exclude no host.

**Test.** An expected failure for the watchdog's count in `tests/known_issues/test_runtime_limits.py`.
