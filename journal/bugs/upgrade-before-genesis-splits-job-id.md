# After an upgrade before the first log entry, hosts trained under different job ids

**Found by** the independent test of the operator's tools. Hosts 1 and 2 had been launched under 0.3.0, and host 0 only after the upgrade.
The job trained, but at the next start hosts 1 and 2 exited 2: "the commit log belongs to another job".

**Cause.** The handshake compares the computed id, but a started directory kept the id that its first release had stored.

**Fix.** On several hosts, a stored id binds only a host that has taken part in the job, or finds that id in the Genesis. Any other host takes
its id as an empty one does (`runs/run.py`).

**Rejected.** Accepting the computed id on every host would let a host of an old, finished job join a later job of the same name and scenario.

**Cost.** None.

**Test.** `test_hosts_that_were_upgraded_before_the_first_entry_use_one_job_id` in `tests/end_to_end/host_resume/test_log_identity.py`.
