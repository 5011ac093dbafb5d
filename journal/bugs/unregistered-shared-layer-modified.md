# A factory could modify a shared layer that is no submodule

**Found by** the independent test of the fixes.

**Symptom.** Each call of a factory added a hook to a global backbone, which the module called through a closure. The run reported 0.93 and `predict` scored 0.31.

**Cause.** A run calls the factory once more than `predict`. The refusal of such factories compared only the hooks of `module.modules()`.

**Fix.** `ModuleSnapshot` also compares the first result's logits after each of the next two calls, of which one has another seed. It perturbs the
trainable weights, so a head of zeros hides nothing. A run that has started still resumes (`is_resuming`).

**Rejected.** Comparing only around a later call misses a hook that divides by 255, whose effect has vanished by then. Comparing only after two calls
misses one that undoes itself. Probing the module that is trained would change attributes that its weight signatures cover, so the first result is discarded.

**Left.** A change to an unregistered layer that affects only training mode is not detected. It does not separate the run's accuracy from that of `predict`.

**Cost.** Three forward passes of three tiles, and one more module in memory while a model is built.

**Test.** `test_a_factory_that_modifies_an_unregistered_shared_layer_is_refused` in `tests/training/pytorch/test_module_state.py`.
