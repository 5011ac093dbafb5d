# Finishing a copy on another machine deleted the original's log

**Found by** the fix of [local copies](etcd-copy-deletes-original-log.md). `resume COPY --finish` on a copy of host 0
deleted the log from etcd, and the original had no snapshot.

**Cause.** A copy whose original is not on this machine looks like a moved directory, or like no move at all if the path is equal.

**Fix** (`runs/copied_run.py`). The two cases cannot be told apart, so neither deletes anything from etcd. `run.json` has a hash
of `/etc/machine-id`, and remembers a relocation. The copy's `Finish` still ends the shared job, with every commit kept, and
`resume --set` reopens it. The original's `check` is then incomplete, since only the copy has the events of that term.

**Rejected.** A log of its own for the copy: the other hosts of a moved host 0 would never learn its name. The host name
in place of the machine id: a container gets a new one at each start.

**Cost.** A moved directory of `launch`, or a backup on a replacement machine, leaves its finished log in etcd until
`free-etcd --delete`. Two machines without an id, or cloned with one, are not told apart if the path is equal too.

**Test.** `test_finishing_a_copy_on_another_machine_keeps_the_log_of_the_original` in `tests/end_to_end/host_resume/test_log_identity.py`.
