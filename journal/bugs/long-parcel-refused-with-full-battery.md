# A satellite with a full battery refused a long parcel

**Found by** the simulator's seeds 9000119 and 9000163, in which no version reached the ground before the horizon. Their batteries hold 1 Wh above the reserve, and a checkpoint's parcel takes 18 s.

**Cause.** A parcel is debited when its hop ends, out of the margin of the plans that it has overlapped. The account knew only the margin of the last plan. For the time before that plan,
it assumed that the level had been lower by the whole income since. At 210 W that exceeded the battery, so 64 of 82 long hops were refused.

| Option | Verdict |
|---|---|
| A tighter bound from the same fields | None exists. The level may really have been at the reserve just after the hop began. |
| Merge the margins of consecutive plans into the one field | It would refuse some hops that are admitted today. |
| **A second margin, for the earlier plans** | Chosen. It only admits further hops. |

**Fix.** `Account.earlier_margin` is the lowest margin of the consecutive plans of up to two minutes. It is stored only if the margin is below two minutes of income, so other accounts keep their size.
A gauge that overrides the account discards it. Seed 9000119 now refuses 2 of 16 long hops, and recovers.

With the fix, 256 of 257 seeds with small batteries passed. Seed 9001039 showed a bug of the simulator, which replaced a leader's path but kept the time of its search. `check` rightly reported that.

**Test.** `test_parcel_that_spans_several_plans_needs_the_lowest_of_their_margins` in `tests/protocol/satellite/test_admission.py`.
