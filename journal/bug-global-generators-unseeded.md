# A module that draws from `random` gave several models for one seed

**Found by** the independent test of the clients.

**Symptom.** With a layer that is dropped if `random.random() < 0.05`, one of four equal commands exited 2, and the others gave three models.

**Cause.** Only PyTorch's generator was seeded, and two probe passes miss a rare branch.

**Fix.** The global generators of Python and NumPy are seeded for construction, training and evaluation. They are not reseeded between the probes, so a
module whose probes differ is still refused, now every time.

**Rejected.** Refusing every draw would also refuse a module that draws for a probability of 0.

**Cost.** Two more generators are seeded per update and per evaluation batch. A rare draw from a module's own unseeded generator is still not detected.
No fixed number of probes finds it, and repeating every pass would double the training. `tests/known_issues/test_user_code.py` has the expected failure.

**Test.** `test_draws_from_a_global_generator_follow_the_seed` in `tests/training/test_module_state.py`.

**A regression,** found by the test of the fix. Seeding the construction replaced the state that a module's import had seeded. A cached constant then changed, and `predict`
scored 0.11 instead of 0.38 with an earlier model. The factory's calls now continue the import's state (`test_factory_draws_from_the_state_that_its_import_has_seeded`).
