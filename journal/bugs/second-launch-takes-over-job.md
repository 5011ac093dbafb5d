# A second launch under a running job's name took over its log

**Found by** the independent test of the guards.

**Symptom.** The same scenario was launched on other hosts with the same etcd and name. Both clusters wrote one log, in 13 to 63 terms,
and the empty stores reported every tile as lost.

**Cause.** A host that had the job confirmed every empty host as a replacement.

**Options.** Comparing `--hosts` is not enough, because equal names can denote other machines, as in two container networks. Delaying each
confirmation, so that the host with that index could object, would make a replacement miss the start of a resumed job.

**Fix.** A request carries a hash of its `--hosts`. A host refuses one with other hosts, or with its own index. It leaves a request open while its
heartbeats reach a launcher with that index. The rule that all-empty hosts are denied counts only requests with equal hosts. The refused launcher
exits 2, and removes its directory. A launch with equal names on other machines can still replace a host that is down, which is what a replacement is.

**Cost.** A replacement of a host that lost its power waits until the heartbeats' connection to it has failed, which takes at most five failure timeouts.

**Tests.** `tests/runtime/hosts/test_enrollment.py`, and `test_launch_on_other_hosts_under_a_running_job_s_name_is_refused` in
`tests/end_to_end/host_faults/test_host_membership.py`.
