# A module whose only lazy tensors are buffers was refused

**Found by** the independent test of the fixes.

**Symptom.** With `LazyBatchNorm2d(affine=False)`, `run`, `resume` and `predict` exited 2.

**Cause.** A probe copies the state of a module that has made no forward pass. It first materialized the module only if a parameter was lazy.

**Fix.** `_probe_evaluation` tests the buffers too. **Cost.** One more factory call for such a module.

**Test.** `test_a_module_whose_only_lazy_tensors_are_buffers_trains_and_loads` in `tests/training/pytorch/test_module_state.py`.
