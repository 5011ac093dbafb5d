# An etcd pause during a late import excluded healthy hosts

**Found by** the independent test of the module comparison. Pauses of 6 to 30 s gave unscheduled faults in 4 of 4 runs, and other models. It was a regression of dc56731.

**Cause.** The satellite sleeps in its handler until the approval, which needs etcd. `runtime/processes/watchdog.py` treated that as a hang, and `runtime/hosts/host_health.py` as a slow host.

**Fix.** A waiting process increments a shared counter. While it changes, the watchdog times no handler, and the leader does not judge the host's speed in that attempt.
Heartbeats now count each host's replies from etcd. Once another host has reached etcd for over 10 s of the wait, the exemption ends (`runtime/approval_wait.py`).

**Rejected.** Counting the wait as progress: a host that is cut off from etcd alone would stall the job, and no timeout would end it.

**Cost.** Such a host is left out after about 30 s instead of 3 s. The status and the heartbeat each have one more field.

**Test.** `test_etcd_pause_during_a_late_import_is_no_fault` and `test_host_that_alone_gets_no_approval_is_left_out` in `tests/end_to_end/deployment/test_module_comparison.py`.
A first version, in which all hosts waited, passed without the fix: no majority remained that could leave a host out.
