# Every probe epoch dismissed the standbys

**Found by** the independent test of the planner's fixes. It is a regression of [the probe epochs](suspect-never-probed.md).

**Symptom.** With a dead suspect behind one-way links, a job of 14 satellites spent 5.73 Wh instead of 2.94 Wh. If the leader also crashed, no standby
took over, and the job took 38.3 s instead of 20.3 s.

**Cause.** `Planner._schedule_probes` named no standbys. The leader dismissed them, and sent both the server's whole state again in the next round.

**Fix.** A probe epoch keeps the current standbys that the round would have kept, if they are still connected at its deadline. The two jobs now take 3.08 Wh and 18.9 s.

**Cost.** One more search for standbys in each probe epoch. They are not members of that epoch, so they learn their takeover time only from its Replication.

**Test.** `test_probe_epoch_keeps_the_standbys` in `tests/protocol/orbit/test_probe_epochs.py`.
