# The probes' weights stayed in a hook of a shared backbone

**Found by** a script of the independent test of the fixes. It passed, but an adapter on a shared frozen backbone reached 0.138 instead of 0.110.

**Cause.** A probe loads perturbed weights into a second result of the factory. That result's hook stayed on the shared layer, and so changed every later pass.

**Fix.** The probe restores the second result's weights (`training/pytorch/model.py`).

That alone was not enough. Every call of such a factory adds a hook, as in 0.3.0. With one that swaps two bands, the run reported 0.95 and `predict`
scored 0.32, since it calls the factory once less. So a new run is refused if a later call changes the first result's hooks or `forward`.

Other changes to a shared layer have [their own entry](unregistered-shared-layer-modified.md).

**Cost.** One more copy of the weights while a model is built.

**Test.** `test_hooks_on_a_shared_layer_are_refused_and_keep_no_probe_weights` in `tests/training/pytorch/test_module_state.py`.
