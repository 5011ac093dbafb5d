# A job with a fixed duration exited with 0 although it delivered no model

**Found by** the independent test of jobs led from orbit. With the only station down, the result was version 0 with an accuracy of 0.112. A grid called the same run `missed`, and the report warned.

**Cause.** The command's exit status asked only whether the job had reached its horizon.

**Fix.** `run` and `resume` now say that the result is the initial model, and exit with 3. A script that evaluates an initial model with a very short run must accept that status.

**Test.** `tests/cli/test_untrained_job.py`.
