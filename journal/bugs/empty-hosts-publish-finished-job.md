# Open: a launch in empty directories publishes an earlier job's result

**Found by** the independent test of the operator's tools. A job finished without host 0, and the same command then ran in three empty directories. The new host 0 wrote that job's
summary and took its models out of etcd. `resume` on all original hosts recovered them.

**Cause.** Hosts are tested for emptiness only if the log is open. For a finished log, host 0 alone cannot tell a repetition from its own replacement.

**Status.** No fix was attempted, and there is no test. Empty hosts could announce themselves in etcd, and the handovers could stay as long as the log does.
