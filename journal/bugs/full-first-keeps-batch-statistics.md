# With BatchNorm, `full-first` stalled after an incomplete move

**Found by** the independent test of the clients. Without crosslinks it stayed at 0.26, while `none` reached 0.78.

**Cause.** The recipe took the policy's name as proof of a balanced placement.

**Fix.** The planner freezes the statistics if over a tenth of the pairs of a satellite and a class have under 10 tiles, and under half of their balanced count. The case
now reaches 0.78. Complete moves are unchanged.

**Rejected.** Freezing whenever the move misses its tolerance of 0.1% would double the rounds of a nearly balanced fleet.

**Cost.** The predictor still assumes batch statistics for such a run.

**Test.** `tests/planning/policies/test_batch_norm_freezing.py`.
