# `energy_wh` counted the whole of an action that was running at the end

**Found by** the independent review of the recorded bugs. `energy_wh` is what the satellites spent up to `mission_time_s`. But a training step, hop or parcel of a surplus round
counted whole if it had begun by then, so the figure could be too high by most of a round.

**Fix.** Each action counts up to `mission_time_s`, as the hops of long transfers already did. The rest is in `energy_after_target_wh`, so their sum is unchanged. The checker
derives the same from its own replay, and keeps the former rule for summaries up to format 8.

**Test.** `test_energy_has_only_the_parts_of_debits_before_the_target` compares the summary with the satellites' own debits. It replaces a test that required the former rule.
