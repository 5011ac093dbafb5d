# Two overrides without an effect are accepted

**Found by** a review of the suspected bugs, which reproduced it.

**Symptom.** `constellation.phasing` is accepted with one plane. `orbital.sweep` runs the axis `Data.Alpha` on a skew
for which it refuses `data.alpha`.

**Cause.** `jobs/unused_keys.py` has no rule for one plane, and it skips names that are not in lower case. Only the
command converts an axis to lower case.

**Fix.** One plane has a rule. `run_sweep` converts its axes to lower case before any use, which also makes an axis `Seed`
vary the start time as `seed` does.

**Cost.** An override of `phasing` with one plane is refused; a value in the file gets at most a notice. The columns of a
sweep are in lower case, as those of the command are.

**Test.** `test_a_key_must_affect_at_least_one_scenario` in `tests/jobs/test_unused_keys.py`, and
`test_sweep_axes_are_case_insensitive` in `tests/api/test_functions.py`.
