# Some catalogue numbers and OMM forms were refused

## Symptom
The independent test of the inputs found it. `07530` and `A0001` matched no satellite, an empty BSTAR cell was an error,
and sorted columns were taken for a TLE.

## Cause
Numbers were compared as text, optional cells had to be numbers, and detection assumed CelesTrak's order and case.

## Fix
Catalogue numbers are normalized, optional cells may be empty or `NA`, and a header is recognized in any order and case
unless the file has a TLE line.

## Cost
None.

## Test
`test_omm_table_is_recognized_in_every_form` and `test_contacts_name_a_satellite_as_its_tle_does` in
`tests/constellation/test_input_interpretation.py`.
