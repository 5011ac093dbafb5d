# After a spent budget, a resumed job uplinked the model again

**Found by** the independent test of the core. A job with slow uplinks spent its 2 Wh. With 16 Wh, `resume` spent 13.8 Wh on the new lease
and exited 3, although the whole job needs 7.6 Wh.

**Cause.** When a leader returned its lease, the ground forgot the relays that keep the last checkpoint, unless the lease had expired or a limit had already risen.

**Fix.** It also remembers them if the leader has stopped the job (`protocol/orbit/lease_manager.py`). That job now reaches its target on 7.7 Wh.

**Cost.** None.

**Test.** `test_relays_of_the_last_checkpoint_are_known_after_the_budget_is_spent` in `tests/protocol/orbit/test_job_end.py`.
