# Every round waited for a straggler that is the only holder of a class

**Found by** the independent test of the core.

**Symptom.** One of 16 satellites trains 500 times slower and holds all tiles of one class, which the target does not need. Each round takes
228 s instead of 2.5 s. If it is ten times slower still, it is not eligible, and the job takes under a minute.

**Cause.** With a numeric `min_participation`, and in the first round, `_draft_round` marks every class as overdue. `CandidateBuilder` then rejects
each deadline that the only eligible holder misses, whatever that costs.

**Fix.** `planning/search/stragglers.py` lets a round omit a class if all its holders need over ten of the search's rounds for one sample, and the other classes suffice at a recall of 0.9.
That estimate can be wrong, so the rounds wait again once the job has overrun its prediction. They always wait with `target_class_recall`. The straggler stays
eligible under a numeric `min_participation`, so no plateau is declared without its class.

**Comparison.** 63 generated jobs ran with and without the rule: 16 satellites, synthetic images, two models, targets up to 0.81, either leader, and a straggler that is 500 to
10,000 times slower and alone holds one or two classes. All reached their target. 34 were over 1.25 times as fast, and 29 were unchanged. One further job gave no result on either side.
Of two jobs on EuroSAT, one took 703 s instead of 1,063 s, and the other was unchanged.

**Cost.** The model may reach its target without having learned that class. Satellites of equal speed, as in the README's scenarios, never meet the rule.
Rounds still wait for a sole holder that is less slow, or whose links are slow.
The latter has an expected failure, `tests/known_issues/test_sole_holder_with_slow_links.py`. No fix was attempted.

**Changed test.** The schedule validator required every eligible class in every round. It now accepts the absence of one that only much slower satellites hold, if the target is below the share of the others.

**Tests.** `tests/planning/search/test_stragglers.py`.
