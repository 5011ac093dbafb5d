# A module with one shared constant was trained and evaluated wrongly

**Found by** the independent test of the fixes. A regression of [the copy of shared tensors](shared-backbone-statistics.md). Dropout in a
lambda stayed on in evaluation, and an adapter in a forward hook was never trained.

**Cause.** The whole module was copied. `copy.deepcopy` keeps functions, so their closures still read the original.

**Fix.** Nothing is copied. The entry above has the failed attempt to copy less.

**Cost.** None for shared constants.

**Test.** `test_closures_of_a_module_with_shared_tensors_refer_to_the_trained_module` in `tests/training/pytorch/test_module_state.py`.
