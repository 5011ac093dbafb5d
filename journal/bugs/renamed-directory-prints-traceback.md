# Renaming the directory of a running job printed a traceback

**Found by** an independent test. The run exited 1. `resume` at the new path passed `check`.

**Cause.** The processes open files by path, and the first `FileNotFoundError` counted as an internal failure.

**Fix** (`runs/run.py`). If the lock file is gone after such a failure, the command exits 2 and names the directory. It has no cost.

**Test.** `test_renamed_run_directory_is_named_and_can_be_resumed` in `tests/end_to_end/process_faults/test_unscheduled_faults.py`.
