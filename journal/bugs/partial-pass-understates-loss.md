# A partial pass understated the training loss

**Found by** the independent test of the clients.

**Symptom.** A custom algorithm that used a quarter of its sample reported a quarter of its loss.

**Cause.** The sum over the used tiles was divided by the number of all sampled tiles.

**Fix.** The loss is the mean over the used tiles. Unused tiles are still charged and counted.

**Cost.** None.

**Test.** `test_loss_of_a_partial_pass_is_the_mean_of_the_used_tiles` in `tests/training/algorithms/test_user_algorithms.py`.
