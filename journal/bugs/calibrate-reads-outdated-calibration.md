# `calibrate` refused the calibration that it replaces

**Found by** the independent test of the clients.

**Symptom.** After a change of the target, `calibrate` trained every trial and then exited 2 with the advice to calibrate again.

**Cause.** It loaded `planner.calibration` with the other inputs, although the fit does not use it.

**Fix.** It unsets that key. **Cost.** Its notices may need the pilot, as without the key.

**Test.** `test_the_calibration_that_is_replaced_is_not_read` in `tests/experiments/test_calibrate.py`.
