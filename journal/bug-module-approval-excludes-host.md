# An etcd pause during a late import excludes healthy hosts

**Found by** the independent test of the module comparison. Pauses of 6 to 30 s gave unscheduled faults in 4 of 4 runs, and other models. It is a regression of dc56731.

**Cause.** The satellite sleeps in its handler until the approval, which needs etcd. `runtime/watchdog.py` treats that as a hang.

**Open.** No fix was attempted. Counting a pending record as progress is left to try, but a host that is cut off from etcd could then stall the job.
The comparison stays, since without it hosts train with different code and nothing is reported.

**Test.** None yet. One that withheld a single host's approval and waited for the fault timed out.
