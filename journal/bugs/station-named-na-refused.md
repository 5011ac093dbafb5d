# A station named `NA` was refused, although `ground.nodes` listed it

## Symptom
The independent test of the clients found it. Release 0.3.0 read it.

## Cause
na-cells-become-satellites.md took every `NA` for an empty cell.

## Fix
An id that `ground.nodes` lists is a name. The error for any other says so.

## Cost
None.

## Test
`test_station_in_ground_nodes_may_be_named_na` in `tests/constellation/test_input_interpretation.py`.
