# Open: every round waits for a straggler that is the only holder of a class

**Found by** the independent test of the core.

**Symptom.** One of 16 satellites trains 500 times slower and holds all tiles of one class, which the target does not need. Each round takes
228 s instead of 2.5 s. If it is ten times slower still, it is not eligible, and the job takes under a minute.

**Cause.** With a numeric `min_participation`, and in the first round, `_draft_round` marks every class as overdue. `CandidateBuilder` then rejects
each deadline that the only eligible holder misses, whatever that costs.

**Not attempted.** A round could omit such a class while `limit_progress` finds the target reachable without it. That estimate assumes a high recall of
the other classes, so the change could turn slow jobs into missed targets. It needs a comparison on generated scenarios first.

**Test.** `tests/known_issues/test_sole_holder.py`, an expected failure.
