# A later gradient overwrote an earlier one

**Found by** the independent test of the clients.

**Symptom.** A custom algorithm that averaged a list of gradients trained on only the last batch, and took 37 rounds instead of 20.

**Cause.** `compute_gradient` returned the model's reused array, and only a docstring said so.

**Fix.** A custom algorithm receives copies of the gradient and the logits.

**Cost.** One copy per step.

**Test.** `test_results_of_the_model_are_not_overwritten` in `tests/training/algorithms/test_user_algorithms.py`.
