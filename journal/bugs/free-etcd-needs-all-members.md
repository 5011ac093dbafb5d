# `free-etcd` listed nothing while one member was down

**Found by** the independent test of several hosts. The command exited 3 with "etcd quota alarm: failed to connect".

**Cause.** It defragmented every endpoint and gave up at the first failure, before it ended the alarm or printed the logs.
The deletion of a finished job's log used the same code under an alarm.

**Fix.** A member that does not answer a read is skipped. It needs no defragmentation, since it rejoins empty. A failed
defragmentation of a member that answers is still an error.

**Cost.** A member that drops packets delays the command by one timeout of 30 s.

**Test.** `test_space_is_freed_while_one_member_is_down` in `tests/etcd/test_corruption.py`.
