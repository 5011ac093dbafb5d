# A stopped worker blocked its command

- **Found by:** the independent review of the known issues.
- **Symptom:** after SIGSTOP to a provisioning worker, `run` waited forever. The pilot, `check`, `plan` and
  `report` use the same workers.
- **Cause:** `_Worker.read_result` read its pipe without a timeout.
- **Fix:** the parent polls, and inspects the worker once a second (`base/processes/worker_monitor.py`). A worker that
  is stopped for 3 s gets SIGCONT. If neither it nor a descendant runs or queues for a file lock for the stall
  timeout, it is killed and the command ends with an error. Reaping has a timeout too.
- **Rejected:** forking a new worker. Its closure would see the parent's later state, which could change a
  result.
- **Cost:** none for a result that arrives within 1 s. A worker in an endless loop is not ended, because an
  item such as a calibration run has no bound on its CPU time.
- **Test:** `test_stopped_worker_is_continued` and `test_deadlocked_worker_raises_and_is_killed` in
  `tests/base/processes/test_parallel.py`. They cover the class that all workers use. Workers now write references instead of
  cached segments, and only for millions of tiles. With 9.6 million, the reproduction's stopped worker is continued and
  the run ends at its horizon.
