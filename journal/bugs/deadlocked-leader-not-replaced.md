# A leader whose planner deadlocks hung the run

- **Found by:** the independent review of the known issues.
- **Symptom:** with a policy that deadlocks once and `cluster.stall_timeout_s = 10`, the run was still there
  after 70 s.
- **Cause:** the launcher took any change of the leader's CPU time for progress. The event loop keeps running
  beside a deadlocked planner thread, and an endless loop uses CPU time too.
- **Fix:** progress is the start or end of a named wait, a replayed log entry, or a satellite's work. The wait
  for the planner's thread has a name and ends the run with exit 3 after `cluster.stall_timeout_s`. A stall in
  the main thread does so after twice that. While a thread of the leader is runnable, only its CPU time
  counts, so an overloaded machine expires nothing. Only the leader's host exits at the first limit, which
  leaves time for a standby on another host.
- **Rejected:** a deadline inside the coordinator counts waits for the CPU, and cannot fire if the main thread
  plans. Restarting the leader would repeat a deterministic deadlock five times, beyond the promised two
  timeouts.
- **Cost:** one plan may no longer take more than `cluster.stall_timeout_s` (300 s) of CPU or blocked time.
- **Test:** `tests/runtime/hosts/test_leader_monitor.py` and `test_planner_that_never_returns_stops_the_run`.
  `test_busy_leader_does_not_time_out` asserted the bug: a planner that polled for 8 s survived a timeout of 3
  s. Its replacement holds the planner for the same 8 s in total, but over eight plans.
