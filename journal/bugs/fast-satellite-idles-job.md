# One fast satellite with few tiles made a job of 54 s miss a horizon of 24 hours

**Found by** the independent test of the planner.

**Symptom.** In a mesh of eight, one satellite was 500 times as fast as the others and held 250 tiles. Only it ever trained. The accuracy stayed at 0.73, and the job idled.

**Cause.** The cost of a round has one minimum where the fast satellite trains alone, and another where the others count. The search was local, and stayed at the first.
Once the predicted rounds had grown tenfold, the planner paused for a better cohort, which a longer round would have had.

| Option | Time (s) | Why |
|---|---|---|
| The fleet without the fast processor | 54 | |
| Search again among the rounds whose trainers hold half of the tiles | 164 | The fast satellite drew 250 samples and the others one each, so its tiles still made the gradient. |
| Also limit its samples, and compare by the predicted rounds | 211 | The predictor gives 25 tiles a class 71 rounds to 0.8, but they support 0.74. Before the first evaluation arrived, 90 rounds had overfitted them, and then two stages were released. |
| Compare as if few tiles cost twice the predicted accuracy, with a limit of 8 times the median tile's rate | 61 | |
| The same with 32 times | 55 | Too cautious for a target of 0.7, which 25 tiles a class do reach: a generated fleet took 95 s instead of 29 s. |
| The same with 1.6 times the predicted loss (chosen) | 55 | That fleet takes 33 s. With 350 tiles: 51 s instead of 4,390 s. With 600, the fast satellite trains alone: 3.2 s. |

**Fix.** If over half of a round's samples come from tiles that are drawn over 32 times as often as the median tile, the scheduler searches again with that limit, and compares
the two cautiously. Before it pauses for lack of tiles, it tries that round as well.

**Cost.** A second search in such rounds. A fast satellite with few tiles may save less than it could.

**Test.** `test_fast_satellite_with_few_tiles_does_not_idle_the_job` in `tests/planning/test_uneven_fleets.py`.
