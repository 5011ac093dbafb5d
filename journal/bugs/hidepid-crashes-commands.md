# Commands crashed where `/proc` hides other users' processes

- **Found by:** the independent test of the runtime's fixes.
- **Symptom:** with `/proc` mounted with `hidepid=1`, `validate` ended in `psutil.AccessDenied`. Release 0.3.0
  worked. A first attempt to reproduce it passed, because only a wait of over 1 s for a worker triggers it.
- **Cause:** `psutil.Process.children` reads the status of every process on the machine.
- **Fix:** `base/processes/process_tree.py` reads `/proc/PID/task/*/children`, and skips a process that it may not read.
  Other systems use psutil, whose errors are ignored.
- **Same mistake:** stopping a local etcd member, and the test whether a temporary file's writer still runs.
- **Cost:** none.
- **Test:** the two tests with `hidden_process_id` in `tests/base/processes/test_parallel.py`.
