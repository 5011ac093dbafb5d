# A frozen disk stalled all hosts if the coordinator was writing its history

**Found by** the test of [the fix for satellites](frozen-disk-stalls-job-under-lease.md). Three of five freezes of the leader's host just after a new model stalled the job until the thaw.

**Cause.** The coordinator's history writes lie outside its timed waits, and the watchdog examined only the satellites.

**Fix** (`runtime/processes/watchdog.py`). The launcher also probes its disk if a coordinator has waited for it for `T`. The probe blocks on a frozen disk, which its heartbeats
report. Timing each write instead would have missed the next call site.

**Cost.** On several hosts, one read of each coordinator's state per tick.

**Test.** `test_launcher_probes_the_disk_for_which_a_coordinator_waits` in `tests/runtime/processes/test_watchdog.py`. In 75 real freezes with the finder's script, the host was
left out within 6.5 s each time.
