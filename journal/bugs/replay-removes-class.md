# Replay removed a class from fault-free rounds

**Found by** the independent test of the core. 17 of 42 rounds failed, and the job took 120 s instead of 72 s.

**Cause.** A satellite keeps one draw of each class with under 10 samples in the round, but replaced the share of all its draws. If only one class had 10, every
satellite replaced that class's draw, and the round lacked a planned class.

**Fix.** Where a frequent class can be replaced, the share applies to the replaceable draws. The case now takes 75 s, without a failed round.

**Cost.** A satellite with both scarce and frequent classes replays less, so such runs change. A class with 10 samples still loses them all with a probability of 0.6^10 = 0.6%,
and the round is then repeated unless some satellite replays that class.

**Test.** `test_the_only_frequent_class_loses_only_the_replay_share` in `tests/training/test_replay.py`.
