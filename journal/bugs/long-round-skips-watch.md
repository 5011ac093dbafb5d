# A round of 229 s went around new suspects that nobody had probed

**Found by** the simulator's oracle for progress, with seed 1043011.

**Symptom.** Rounds took 5 s. After one round of 125 s around four suspects, two others were silent, and a round of 229 s began at once.

**Cause.** Before a long round, short epochs watch the failures for a third of its length. That time counted from the first failure, and included the last long round.

**Options.** A new watch after every long round would make a job with a lasting failure a third later. The lost share of the last round does not show new failures, since only a leader in orbit records it.

**Fix.** The planner's state keeps the suspects during a delay. The watch starts anew if a long round ends with a further one.
Seed 43079 then showed the same after a long watch, in whose last epoch three others had failed. A new suspect now always gets one more epoch, until the watch has lasted three times the round.
Without that bound, a fleet in which failures keep coming would never train.

**Cost.** A third of a long round for each such round, or up to three rounds while every epoch finds a new suspect. The failure benchmark was not run for this change. The new field is absent from older states, and without a delay.

**Test.** `test_long_round_waits_again_only_for_a_new_suspect` in `tests/protocol/orbit/test_loss_containment.py`.
