# `export-contacts --until-s` exported another fleet

**Found by** the independent test of the clients.

**Symptom.** The first hour of a three-day scenario had 46 nodes instead of 45, and did not read back.

**Cause.** The option replaced the horizon, which determines the decaying satellites that are skipped.

**Fix.** With element sets, the world is built for the longer of the two times.

**Cost.** A short export propagates the orbits over the whole horizon.

**Test.** `test_short_export_omits_the_satellites_that_the_run_omits` in `tests/cli/test_notices.py`.
