# Draws on import, in constructors and in policies were unseeded

**Found by** the independent test of the clients.

**Symptom.** A factory that copied a module-level network gave three models for one seed, and `resume` refused the run. With a random module-level
projection, `predict` scored 0.16 instead of 0.95. A random policy, or a mask from an algorithm's constructor, also gave several models.

**Cause.** Only the factory, `train` and `compute_step` were seeded. The probes run in the importing process, where such values look constant.

**Fix.** Imports and constructors get fixed seeds, and a policy's call one from the scenario's seed and the mission time. An import cannot follow the scenario's seed,
because `predict` has none. A state that the import changes is kept, since a factory may continue its module's own seed.

**Cost.** A policy or constructor that relied on its module's `np.random.seed` gets other values.

**Test.** The two tests whose names end in `are_reproducible` in `tests/cli/test_plugin_side_effects.py`.
