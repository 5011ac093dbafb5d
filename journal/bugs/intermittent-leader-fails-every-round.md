# Open: an intermittent leader keeps its role and loses every round

**Found by** the independent test of the core.

**Symptom.** The leader of twelve satellites pauses for 0.5 s every 3 s. The run reaches its horizon with 1 round and 82 failed ones.

**Cause.** Each outage loses the open round, but ends before the standbys' timeout. Nothing counts the interruptions.
An interruption also cancels a planned handover.

**Failed attempt.** After three interrupted epochs, a leader with standbys gave up its role, and one without them handed over to its most
charged neighbor. That job then took 68 s. A first version also counted failures of the coordinator, and made a test hang.

The independent test of the fixes then showed three jobs that had reached their target before, and now missed it:

- The leader resigned although its own outages had kept the state from every standby.
- It handed over on the slowest link, since a straggler that is left out of rounds has the most energy.
- Under a budget, a further outage during the handover lost the state and half of the budget.

These need only a few outages, whereas the old bug needs them to go on. So the change was undone.

**Second failed attempt.** Without a budget, after six interrupted epochs in a row, the leader planned an idle epoch whose successor was its fastest neighbor.
In 46 paired simulated jobs, seven more reached their target, and none fewer. But two were 6% and 10% later, and their handover never completed.
Two others spent 20% and 43% more energy. So it was not adopted. Without the idle epoch, `check` reported `unreported-knowledge` in three jobs.

**Left to try.** That attempt, but only if the handover fits between two outages.

**Test.** `test_intermittent_leader_is_replaced` in `tests/known_issues/test_leader_path.py`, an expected failure.
