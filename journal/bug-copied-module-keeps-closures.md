# A module with one shared constant was trained and evaluated wrongly

**Found by** the independent test of the fixes. A regression of [the copy of shared tensors](bug-shared-backbone-statistics.md). Dropout in a
lambda stayed on in evaluation, and an adapter in a forward hook was never trained.

**Cause.** The whole module was copied. `copy.deepcopy` keeps functions, so their closures still read the original.

**Fix.** Only the shared layers and tensors are copied, and the factory's own layers stay. A closure that holds a copied layer or
parameter is refused (`training/pytorch/shared_tensors.py`).

**Rejected.** Not copying constant buffers would have left the same mistake for a shared backbone.

**Cost.** None.

**Tests.** The two tests of closures in `tests/training/test_module_state.py`.
