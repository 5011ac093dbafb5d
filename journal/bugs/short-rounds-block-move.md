# `planned` did not start its move while a fast leader trained alone

**Found by** the independent test of the planner.

**Symptom.** `plan` showed transfers from 1.1 s and the target at 23 s. The first transfer started at 58.8 s, and the job took 134 s, against 73 s for `none`.

**Cause.** Only the members of an epoch's forest get transfers, and a round of 0.1 s had one member. The solve over that forest was empty, so it backed off, and the idle epochs in
between did not solve. A remedy existed only under a binding energy budget.

**Fix.** If a round under 1 s has at most half the members of an idle epoch of 1 s, the solve uses the idle epoch's forest, and `planned` gives its move precedence over such rounds.
With the [wider rounds](fast-satellite-idles-job.md) the job takes 28 s.

**Not chosen.** Precedence for the moves of fixed policies would pause a fast leader for the whole of a `full` move. They still move only beside wider rounds and in idle epochs.
Without the bound of 1 s, the rule would also pause ground-led rounds that avoid a slow mesh, which no roll-out prices.

**Cost.** One more forest for a solve beside such a round.

**Test.** `test_move_starts_although_the_rounds_of_a_fast_leader_reach_no_sender` in `tests/planning/test_plan_execution.py`.
