# A roll-out transferred the leadership where the run refused to

**Found by** [the planner's test on small fleets](../small-fleets.md), in fleet 70.

**Symptom.** With one faster processor, the forecast fell from 1,236 s to 1,072 s, and the job took 2,766 s instead of 1,231 s. Its leader stayed alone with half of the classes.

**Cause.** A leader transfers its state only if the contact lasts for twice the state's link time. A stride followed the path without that test.

**Fix.** A stride applies the same test to its first transfer, and otherwise keeps its leader. The planner now forecasts 2,886 s for that path, and lets the ground lead: 1,951 s.
The first forecasts of `sparse`, `pairwise` and `rings` are unchanged on seed 300.

**Not fixed.** The path search still proposes that transfer, and not the path that the slower fleet takes. Making it require the contact for twice the state's link time changed nothing:
the ground still led. At a later commit, the job took 2,541 s both with and without that change. `tests/known_issues/test_small_fleets.py` has the case.

**Cost.** One more look at the contacts in a stride with a transfer.

**Test.** `tests/planning/forecast/test_strides.py`.
