# The probes' weights stayed in a hook of a shared backbone

**Found by** a script of the independent test of the fixes. It passed, but an adapter on a shared frozen backbone reached 0.138 instead of 0.110.

**Cause.** A probe loads perturbed weights into a second result of the factory. That result's hook stayed on the shared layer, and so changed every later pass.

**Fix.** The probe restores the second result's weights (`training/pytorch/model.py`).

**Left.** Every call of such a factory still adds a hook, as in 0.3.0. A hook that is not the identity at its initial weights was not tested.

**Cost.** One more copy of the weights while a model is built.

**Test.** `test_probes_leave_no_weights_in_the_hooks_of_a_shared_layer` in `tests/training/test_module_state.py`.
