# `NA` cells added satellites named `NA` and `Total`

## Symptom
The independent test of the inputs found it. A total row as R writes it added two satellites and a contact.

## Cause
`NA` was empty only in columns of numbers.

## Fix
It is empty in the tests for a total row and for an empty row, and is refused as a node id.

## Cost
A stored run with a node `NA` could not be resumed at first. It now [keeps the old reading](corrected-readers-strand-runs.md).

## Test
`test_missing_value_is_no_node` in `tests/constellation/test_input_interpretation.py`.
