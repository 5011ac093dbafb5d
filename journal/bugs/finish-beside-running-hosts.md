# `resume --finish` crashed while the other hosts ran

**Found by** the independent test of the operator's tools. Only host 0 had been stopped. The command ended with a traceback, and
`check` then reported a lost entry.

**Cause.** The command acquired a term beside a live leader, and a standby took the next one before the append. `FencedError` was
not caught, and the history named a term that the SQLite copy lacked.

**Fix** (`runs/stopped_log.py`). The `Finish` must directly follow the copied entries, whose model host 0 has verified. A longer log
or a lost term exits 2, and the copy is brought up to date.

**Cost.** One more read of the log. If the others commit nothing meanwhile, the command still ends their job.

**Test.** `test_finish_that_loses_its_term_is_refused` in `tests/end_to_end/host_resume/test_host_consent.py`.
