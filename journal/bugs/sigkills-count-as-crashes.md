# SIGKILLs counted against the limit for crashes

- **Found by:** the independent test of the leases.
- **Symptom:** four SIGKILLs and one SIGSTOP of a satellite without a contact ended the job with exit 1.
- **Cause:** one counter served both limits, and the last failure chose the limit. A satellite without a
  contact gets no plan, so nothing ever reset its counter.
- **Fix:** each failure counts only against its own limit, for auxiliary processes too. A satellite that fails
  while it is idle, at least three epochs after its start, begins a new count, unless its last training
  failed.
- **Cost:** a process can be restarted 23 times without progress instead of 19.
- **Test:** `tests/runtime/processes/test_failure_counts.py`.
