# A leader that was partitioned for seconds returned its lease

**Found by** the independent test of the core.

**Symptom.** In the built-in scenario, the leader is partitioned for 10 s. After 5.6 s it names the ground as its successor. The job takes 81.7 s and 11.3 Wh, but 29.1 s after an equal crash.

**Cause.** The lost time made a review of the decision due. Its roll-outs assume that suspects never recover, so rounds from the ground looked sooner than training alone.
That bypassed the two reviews of `review_isolation`.

**Fix.** While the leader is separated from a better group, its decision is not reviewed until the second review of its isolation. The job takes 24.1 s and 2.4 Wh (in-process).
Guarding only `ends_lease` was the other option. It was not built, because the same search chooses the algorithm: one job left `local_soap` for `kfac` while its leader was alone.

The lease protocol is unchanged, since only the time at which the planner names a successor differs. So is `benchmarks/lease_model`.

**Cost.** A leader that stays separated keeps its decision for about 120 s, and longer after earlier returns. Each epoch with suspects and an overdue review builds two more timelines.

**Test.** `test_a_separated_leader_keeps_its_lease_until_the_second_review` in `tests/planning/search/test_aggregator_choice.py`.
