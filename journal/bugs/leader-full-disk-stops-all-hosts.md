# A full disk on the leader's host stopped all hosts

**Found by** the independent test of recovery. All three exited 3 with "cannot
write to host0/first/tensors", although two hosts and etcd were healthy.

**Cause.** A coordinator sent every failure to all launchers as the end of the job.

**Fix.** A failure that an `OSError` caused goes only to the coordinator's own launcher, if there is a standby and the other hosts
are a majority. That host exits, and the standby takes over. Without a standby, all hosts still exit at once with the cause.

**Cost.** If all disks are full, the last host exits only after its stall timeout.

**Test.** `test_standby_takes_over_if_the_leader_cannot_write_its_tensors` in `tests/end_to_end/host_faults/test_lone_host.py`.
