# After an upgrade, a replacement host was refused

**Found by** the independent test of the operator's tools. A job of 0.2.0 was resumed with an empty
host 0. All hosts exited 2 with "the commit log belongs to another scenario".

**Cause.** The job id hashes all scenario keys, so a release with more keys computes another. Hosts with a directory keep the
stored id, and a replacement has none.

**Fix.** A host whose stored and computed ids differ records that pair beside the log in etcd. It has just verified that the job
is unchanged. An empty host looks up its computed id there. Adopting the log's id unchecked would have let any new job take a foreign log.

**Cost.** After such an upgrade, a replacement exits 2 until one of the other hosts has been resumed.

**Test.** `test_copy_of_a_host_is_refused_and_a_replacement_adopts_the_stored_job_id` in `tests/end_to_end/host_resume/test_log_identity.py`.
