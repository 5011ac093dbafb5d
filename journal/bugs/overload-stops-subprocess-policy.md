# Overload stopped a job whose policy works in a subprocess

- **Found by:** the independent test of the runtime's fixes.
- **Symptom:** a policy's subprocess needed 1 s of CPU time on a core that it shared with 12 busy loops. With
  `cluster.stall_timeout_s = 4`, the run exited 3. Release 0.3.0 finished it.
- **Cause:** the launcher discounted only the waits of the leader's own threads for the CPU. They all slept, so
  the leader counted as blocked.
- **Fix:** `CpuWaitMeter` covers the leader's descendants. The timer for overdue writes still looks at the
  leader alone, since a busy subprocess must not hide a frozen disk.
- **Same mistake:** auxiliary processes were inspected with only their main thread's children. All monitors
  now use `base/processes/process_tree.py`.
- **Cost:** one more file is read per thread of the leader, in each tick without progress. A wait for a server
  that is no descendant still counts in full.
- **Test:** `test_wait_of_a_subprocess_for_the_cpu_is_not_counted` in `tests/runtime/hosts/test_leader_monitor.py`.
