# A job never trained if its first ground pass was after 10,000 s

## Symptom
The independent test of the settings found it. With slow uplinks from 11,000 s on, 54 passes gave no round. A computed
constellation was refused as infeasible.

## Cause
The default wait extends to the model's time on one uplink. That rate was looked up in the first 10,000 s only, and was infinite
otherwise, so the wait stayed at 300 s.

## Fix
A table is searched to its end. Computed uplinks all have the configured rate, which `World` now holds, so no contact is generated
for the lookup. The job reaches its target at 14,184 s.

## Cost
None.

## Test
The two tests `test_wait_covers_the_model_on_*` in `tests/planning/test_slow_resources.py`.
