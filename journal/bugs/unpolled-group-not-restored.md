# Under a lease, a group without the leader never gets its lost tiles back (open)

**Found by** the independent test of the losses. A job with a fixed duration had two groups without a crosslink between them, each with a permanent station. A satellite outside the leader's group
was wiped at 20 s. None of its 100 tiles was restored by 400 s, although the uplink takes 0.04 s. The summary counted them.

**Cause, as read.** Only a report reveals a loss, and only a plan asks for a report. The leader's plans stay within its group, and the ground sends none during a lease. A job with a target polls all satellites after it.

No fix has been tried. The ground could poll the other groups during a lease, which needs a new exchange and its energy in the budget. Or the leader could return its lease regularly,
which costs every such job rounds and the optimizer's state, even without a loss.

**Test.** `tests/known_issues/test_unpolled_group.py` is expected to fail.
