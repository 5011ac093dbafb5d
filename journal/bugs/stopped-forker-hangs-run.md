# A stopped forker hung the launcher

- **Found by:** the independent test of the core.
- **Symptom:** SIGSTOP to one of the processes that fork the satellites hung the launcher, which then ignored
  Ctrl-C. SIGKILL ended the run with a false hint at `ulimit -u`.
- **Cause:** `fork_children` waited without a timeout and with its signals blocked, and never forked a dead
  forker's share.
- **Fix:** a forker that is stopped, traced or blocked for 5 s is killed, and the launcher forks what is left.
  A forker can die between a fork and its record, so those entries get new sockets, and a child exits if its
  socket closes without a start signal. Otherwise two processes could serve one satellite.
- **Cost:** the launcher polls every 0.5 ms during the forks. An unrecorded child stays a zombie until the
  launcher exits.
- **Test:** `tests/runtime/processes/test_forkers.py`.
