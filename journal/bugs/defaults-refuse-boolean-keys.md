# `Algorithm.defaults` refused Boolean trainer keys

**Found by** the independent test of the clients.

**Symptom.** `whitening` and a Boolean `logit_adjustment` exited 2.

**Cause.** Only the scenario's keys were translated to fields of the recipe.

**Fix.** The defaults are translated too. `sampler` is no part of a recipe, and the manual now excludes it.

**Cost.** None.

**Test.** `test_defaults_accept_the_boolean_trainer_keys` in `tests/training/algorithms/test_user_algorithms.py`.
