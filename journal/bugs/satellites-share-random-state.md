# Every satellite drew the same values from `np.random`

**Found by** the independent test of the clients. A custom algorithm added noise of deviation 0.01 on 12 satellites. Their mean had a deviation of 0.0100
instead of 0.0029, and one seed gave several models.

**Cause.** The satellites are forks, and inherited the launcher's unseeded global generator.

**Fix** (`training/global_random.py`). For a custom algorithm, NumPy's and Python's global generators are seeded before each call: on a satellite from the state of
its round's generator, and on the server from the step count and the parameters, so a standby repeats the step exactly. Drawing a seed
from the round's generator would have changed the rounding of every custom algorithm's updates, so its state is hashed instead.

**Left.** A generator that a module creates on import is copied by the fork too. The package cannot reach it, and docs/models.md says so.

**Cost.** One hash of the parameters for each step of a custom algorithm. An algorithm that seeded `np.random` on import gets other values.

**Test.** `test_global_generators_follow_the_seed_and_differ_between_satellites` in `tests/cli/test_plugin_side_effects.py`.
