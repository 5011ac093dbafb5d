# Two overrides without an effect are accepted

**Found by** a review of the suspected bugs, which reproduced it.

**Symptom.** `constellation.phasing` is accepted with one plane. `orbital.sweep` runs the axis `Data.Alpha` on a skew
for which it refuses `data.alpha`.

**Cause.** `runs/unused_keys.py` has no rule for one plane, and it skips names that are not in lower case. Only the
command converts an axis to lower case.

**Still open.** No fix was attempted.

**Test** (an expected failure). `test_phasing_with_one_plane_is_refused` in `tests/known_issues/test_inputs.py`.
`test_sweep_refuses_a_mixed_case_axis_without_effect` in `tests/known_issues/test_api.py`.
