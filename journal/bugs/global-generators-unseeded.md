# A module that draws from `random` gave several models for one seed

**Found by** the independent test of the clients.

**Symptom.** With a layer that is dropped if `random.random() < 0.05`, one of four equal commands exited 2, and the others gave three models.

**Cause.** Only PyTorch's generator was seeded, and two probe passes miss a rare branch.

**Fix.** The global generators of Python and NumPy are seeded for construction, training and evaluation. They are not reseeded between the probes, so a
module whose probes differ is still refused, now every time.

**Rejected.** Refusing every draw would also refuse a module that draws for a probability of 0.

**Cost.** Two more generators are seeded per update and per evaluation batch.

**Test.** `test_draws_from_a_global_generator_follow_the_seed` in `tests/training/pytorch/test_module_state.py`.

**A regression,** found by the test of the fix. Seeding the construction replaced the state that a module's import had seeded. A cached constant then changed, and `predict`
scored 0.11 instead of 0.38 with an earlier model. The factory's calls now continue the import's state (`test_factory_draws_from_the_state_that_its_import_has_seeded`).

**A module's own generators** had the same effect, even with a seed, because a worker serves its satellites in any order. `own_generators.py` finds those that the module's
attributes, closures and global names refer to, and seeds them with the global ones. A NumPy generator that a pass creates without a seed gets one too.
One whose seed the module reads as a constant, as in `g.manual_seed(g.initial_seed())`, is left alone. Comparing two builds was rejected: it misses a global generator,
and refuses one that is never used. The cost is one search of the module's objects, and six probe passes if it has a generator.
`tests/training/pytorch/test_own_generators.py` shows it.

**A generator that a function imports locally** was missed, as the independent test of the fix found: three equal commands gave three models. The search resolved names only
in the function's globals. It now also follows its import statements into the loaded modules (`test_generator_of_a_local_import_follows_the_seed`).
A module that only the rare branch itself imports is not loaded at that time.

**The clock, the operating system's entropy and such a late generator** have no state that could be seeded in advance, and no fixed number of probes finds a rare use.
`determinism.py` therefore runs every real pass of a user's module under `cProfile`, which lists the native functions that it called. If one reads the clock or entropy, or an
import has added a generator, the pass is repeated from the same generators and buffers, and another result exits 2. On real processes, a layer that was halved if
`SystemRandom().random() < 0.1` now exits 2, and a module that times its passes gives the same model as before. `tests/training/pytorch/test_determinism_monitor.py` shows both.

Rejected: refusing the read itself refuses a module that logs its time. Patching `time` misses `from time import time`. Seeding `os.urandom` would make file names collide.
The cost is about 0.3 ms per pass of a user's module (0.5 to 0.85 ms for a small MLP, 5.0 to 5.4 ms for a copy of `conv_net_bn`), and twice the wall time for a pass that is repeated.
Mission time does not change. A run that is resumed is not checked, so that stored runs still resume.

**Still open.** A rare branch whose unseeded value is equal in both passes, such as `int(time.time())` or the process id, or comes from a native library. Only tracking the data
flow could tell the first from a timestamp in a log line. `tests/known_issues/test_user_code.py` has the expected failure. Nothing is detected under another profiler.
