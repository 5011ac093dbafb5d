# A worker that timed out left its subprocesses

**Found by** a review of the timeout of policies, as a lead. It was reproduced with `call_in_worker`, which `plan` uses.

**Symptom.** The external solver of a call that had timed out kept running.

**Cause.** Only the worker was killed.

**Fix.** Closing a worker also kills its descendants. A process group of its own was rejected, since it would not receive the terminal's Ctrl-C.

**Cost.** One read of the process tree per worker. A subprocess that has left the tree, as a daemon does, is not ended.

**Test.** `test_subprocess_of_a_timed_out_call_is_ended` in `tests/base/processes/test_parallel.py`.
