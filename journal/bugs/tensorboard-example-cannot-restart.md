# The TensorBoard example could not restart after an early interrupt

**Found by** the independent test of the inputs.

**Cause.** The example called `resume` whenever the run directory existed. Its own writer also created that directory, if the logs were inside it.

**Fix.** It resumes only if `scenario.toml` exists, and opens the writer at the first event. It has no cost.

**Test.** `test_example_logs_each_version_to_tensorboard_once` starts from a directory that has only `run.lock`, and logs into it.
