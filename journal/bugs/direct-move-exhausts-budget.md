# Open: the move to a leader that trains alone can exhaust a tight budget

**Found by** the independent test of the planner's fixes. It is a regression of [the fix that makes this move happen](lone-leader-awaits-move.md).

**Symptom.** With six budgets from 0.16 to 0.22 Wh, one job of 12 satellites exits 3. It reached its target in about 8 s before that fix. At 0.21 Wh it spends
0.095 Wh on 17 tiles and stops at an accuracy of 0.39, while `none` reaches the target of 0.4.

**Cause.** `_fit_energy_budget` lets a move that the search chose spend half of the remaining budget, whatever training needs. The flows are not
fitted again when they start, 4 s later. The search chooses the move because it charges a lone leader a model hop in each round, 0.018 Wh where the checkpoint costs 0.004 Wh.
So fewer rounds seem to save more energy than the move spends.

**Partial fix.** If the epoch of the flows was unaffordable, the job ended, at 0.16 Wh with half of its budget unspent. Such an epoch is now planned again without them. Later solves remain possible.
Of 124 jobs with budgets of 0.13 to 0.8 Wh, two more reach their target. None misses it newly or takes a quarter longer. Jobs without a budget are unaffected.

**Failed attempt.** Dropping the flows of an unaffordable epoch, and all later solves, reached the target only at 0.16 Wh. With the other five budgets the move is affordable, and the
rounds after it are not. The change was discarded, since it could also cancel a move that the target needs.

Three more attempts included the partial fix, and each made other jobs worse:

| Attempt | Jobs | Newly reached | Newly missed | Over a quarter slower |
|---|---|---|---|---|
| Training keeps its energy if the leader's own classes suffice at a recall of 0.9 | 114 | 6 | 8 | 1 |
| No move if the plan exceeds the budget, and the move saves no energy without that model hop | 164 | 5 | 4 | 0 |
| Under a budget, the search charges a lone leader no model hop | 114 | 9 | 0 | 25, by up to 2 times |

The last one corrects the cause, and is the one to continue. Why its jobs take longer was not traced.

**Why the fix stays.** The old bug was worse. Of about 80 generated jobs of this family, only this one newly missed its target, and over ten newly reached it.
In a later set of 74, only `none` reached the target in 5, and only `planned` in 26. `plan` refused every budget under which `planned` missed it.

**Test.** `tests/known_issues/test_direct_move_budget.py`, an expected failure. `test_epoch_drops_the_transfers_that_the_budget_no_longer_covers` in `tests/planning/search/test_energy_budget.py` tests the partial fix.

**The test's target** fell from 0.4 to 0.39 when the Kronecker factors became unbiased. The curve of `none` is flat there: it had reached 0.405, and
now stays between 0.393 and 0.401. At 0.39, `none` again reaches the target and `planned` does not.
On another processor, `none` missed that target too, with unchanged code. The test now has a target of 0.35 and a budget of 0.15 Wh, of which `none` needs about a third.
