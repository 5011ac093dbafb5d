# A new `launch` in empty directories took over a stopped job's log

**Found by** the independent test of the operator's tools. A job with a leader in orbit was stopped before its first version, and launched again under the same
name in new directories. The new run had none of its 4,800 tiles and ran to the horizon. `resume` of the stopped job then published that end.

**Cause.** Equal scenarios have equal job ids, so every empty host counted as a replacement, even if all were empty. Only a missing state file ended that, and
version 0 needs none.

**Fix** (`runtime/hosts/election.py`). A coordinator acquires a term only if a reachable host has files of the job. If all hosts have joined without any, they exit 2.

**Cost.** A job whose hosts were all lost before version 1 must start again, even with an archive.

**Test.** `test_launch_in_empty_directories_leaves_the_log_of_a_stopped_job` in `tests/end_to_end/host_resume/test_log_identity.py`.
