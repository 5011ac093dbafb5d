# A new job published another job's results

**Found by** the independent test of several hosts. Job B reused the run name of a job A that had finished
without its host 0. B trained nothing, wrote a summary of A's model, and deleted A's tensors from etcd.

**Cause.** Only a leader's replay compared the job id. A standby accepted any `Finish`, and nothing checked before publishing.

**Fix.** The log guard compares the job id on every host before anything is written. A host that has waited for host 0
repeats it, and host 0 repeats it before it collects the handover and writes the results, since a concurrent job may
have taken the name.

**Cost.** Host 0 of `launch` reads the log once more at the end.

**Test.** `test_another_jobs_log_is_refused_and_keeps_its_files` in `tests/end_to_end/host_resume/test_log_identity.py`.
