# `compare` raised other errors than `InputError`

**Found by** the independent test of the clients, as a lead.

**Symptom.** A NumPy array of policies or algorithms raised `ValueError`, and a single accuracy `TypeError`.

**Cause.** The API passed these arguments on unconverted.

**Fix.** It converts an iterable, comma-separated text or a single value to a list, and raises `InputError` otherwise. That has no cost.

**Test.** `test_comparison_accepts_arrays_and_a_single_accuracy` and the next test in `tests/experiments/test_grid_results.py`.
