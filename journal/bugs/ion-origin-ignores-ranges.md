# An ION plan's time origin ignored its ranges

## Symptom
The independent test of the inputs found it. Contacts were two hours early against the documented origin.

## Cause
Ranges counted only if no contact had an absolute time.

## Fix
All absolute times count. That changes the contacts of a valid plan, and `resume` refuses a run whose contacts differ. A
run of format 2 or 3 therefore continues on the rows that it recorded, if the table's hash is unchanged
(`runs/recorded_inputs.py`, tested with a stored run in `tests/compat/test_recorded_contacts.py`). Later runs
do not, so that a damaged contact file is still refused.

## Cost
New runs on such a plan have later contacts. Setting `constellation.start_time` to the first contact restores the old
ones.

## Test
`test_ion_times` in `tests/constellation/test_input_interpretation.py`.
