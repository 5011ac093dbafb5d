# A replaced host gave a false violation of P1 under a leader in orbit

**Found by** the independent test of the operator's tools. After Ctrl-C during moves, host 2 was replaced. `check` said `unexplained-loss-report` for tiles that were really on the lost host.

**Cause.** Their handoff was still provisional, and their `Stored` events were in the lost tail of the history. So they were neither required nor known to be held at the recovery.

**Fix.** A recovery with evidence of damage after a gap also explains the absent tiles that a provisional commit in that gap had handed to the satellite (`checker/tiles/custody.py`). The verdict is `incomplete`.

**Failed attempt.** The first version covered every commit in the gap. An independent review showed that it also excused tiles that had long been handed on.

**Cost.** None.

**Test.** `test_loss_of_provisional_tiles_with_their_history_is_no_violation` in `tests/end_to_end/host_resume/test_restored_hosts.py`.
