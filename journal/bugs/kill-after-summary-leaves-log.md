# A kill after `summary.json` left the finished log in etcd

**Found by** reading `_write_summary`, and reproduced with a SIGKILL just before the deletion. The log kept its share of the quota, and its name refused the next job.

**Cause.** `resume` and `launch` returned the summary of a finished run without contacting etcd.

**Fix** (`runs/run.py`). They delete a log that equals the directory's copy, under the same conditions as the first attempt.

**Rejected.** Deleting before the summary: above the quota etcd stores no archive marker, so a kill between the two would leave a run that cannot finish.

**Cost.** Those commands wait up to 3 s for an etcd that has been stopped.

**Test.** `test_repeated_command_deletes_the_log_of_a_host_that_was_killed_after_its_summary` in `tests/end_to_end/host_resume/test_log_identity.py`.
