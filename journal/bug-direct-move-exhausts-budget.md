# Open: the move to a leader that trains alone can exhaust a tight budget

**Found by** the independent test of the planner's fixes. It is a regression of [the fix that makes this move happen](bug-lone-leader-awaits-move.md).

**Symptom.** With six budgets from 0.16 to 0.22 Wh, one job of 12 satellites exits 3. It reached its target in about 8 s before that fix. At 0.21 Wh it spends
0.095 Wh on 17 tiles and stops at an accuracy of 0.39, while `none` reaches the target of 0.4.

**Cause.** `_fit_energy_budget` lets a move that the search chose spend half of the remaining budget, whatever training needs. The flows are not
fitted again when they start, 4 s later. If their epoch is then unaffordable, the job ends, at 0.16 Wh with half of its budget unspent.

**Failed attempt.** Dropping the flows of an unaffordable epoch, and all later solves, reached the target only at 0.16 Wh. With the other five budgets the move is affordable, and the
rounds after it are not. The change was discarded, since it could also cancel a move that the target needs.

**Why the fix stays.** The old bug was worse. Of about 80 generated jobs of this family, only this one newly missed its target, and over ten newly reached it.

**Test.** `tests/known_issues/test_direct_move_budget.py`, an expected failure.
