# A plug-in's log lines overwrote the commit log

**Found by** the independent test of the clients. A module that called `logging.basicConfig(filename=...)` wrote its lines into
`history/*.jsonl`, and `check` reported 72 violations. With four log files, they replaced the header of `commit-log.sqlite`.

**Cause.** Each forked process closed all descriptors but its sockets, while the plug-in's file objects kept their numbers. The process
then opened its own files under those numbers. The code guarded against the objects' finalizers, but not against their use.

**Fix** (`base/processes/descriptors.py`). The descriptors that are open once the job is loaded stay open in the children, apart from the package's own locks.
Every other file's number is occupied by the null device. A readable file is opened anew in each process, also in the workers of
the pilot, because a shared offset would give a plug-in other bytes than it asked for.

**What the test of the fix found.** The first version turned two loud errors into silent wrong models: satellites shared the offset of a file in mode `r+b`, and
the replies of a subprocess. Readable pipes and connections now get the null device, so their use fails. It also dropped every locked file, and so
an open HDF5 file. With separate offsets, the second version let satellites overwrite each other's lines in mode `w+`. A file that is at its end now gets `O_APPEND`.

**Rejected.** Only the null device: it ends the damage, but silently discards the user's log. Comparing the descriptors around each call
of user code: a solve calls a predictor thousands of times. Occupying the numbers of sockets too: a launcher has 1,800, which every satellite
would then carry.

**Cost.** One `fstat` for each inherited descriptor at a fork.

**Test.** The first two tests of `tests/cli/test_plugin_side_effects.py`.

**A regression,** found by the independent test of the late fixes. `O_APPEND` also redirects `pwrite`, so a plug-in read zeros from its scratch file, and scored 0.09 instead of 0.53.
Only a named file that is open in text mode now gets it (`test_positioned_writes_reach_their_offset`). That costs one scan of the heap for each new read-write file. A binary log
needs mode `ab` or `wb`.

**A `w+` log kept 150 of 387 lines,** as the independent test of that fix found. The trial round appended to it before its size was recorded, so later forks no longer saw it at its end.
The size is now recorded before the first fork. That alone left 355 lines, because the launcher then wrote at its own old offset, so it now seeks past what its workers and
its cluster have appended. `test_text_log_keeps_its_lines_after_the_trial_round` shows it. The cost is one listing of the descriptors for each group of workers.
