# `resume` had no `--secret-file`

**Found by** the independent test of the operator's tools. A job that was launched with that option could be
resumed only through the environment variable, although the error message named both.

**Cause and fix.** `resume_run` always called `read_secret(None)`. It now takes the option of the other commands, at no cost.

**Test.** `test_copy_of_a_run_leaves_the_original_its_log` in `tests/end_to_end/host_resume/test_log_identity.py` uses it.
