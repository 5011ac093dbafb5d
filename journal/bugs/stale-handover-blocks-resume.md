# A new run collected a deleted run's tensors

**Found by** the independent test of several hosts. After `free-etcd --delete first`, a new
job of that name received the old job's files, and its `resume` took them as proof of a rollback.

**Cause.** The handover log `first/tensors` outlived its commit log.

**Fix.** `--delete` removes a log's handover logs too. Host 0 also deletes them when it starts a new job, which covers
every other way to lose the commit log. A job id in their name would not do, since a repeated job has the same id.

**Cost.** One request per host at the start of a job.

**Tests.** `test_name_of_an_archived_log_serves_a_new_job` and `test_another_jobs_log_is_refused_and_keeps_its_files` in `tests/end_to_end/host_resume/test_log_identity.py`.
