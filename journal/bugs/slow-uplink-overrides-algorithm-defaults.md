# A slow uplink overrode an algorithm's defaults

## Symptom
The independent test of the clients found it. An algorithm that declared a float32 broadcast got 3 bits.

## Cause
`list_recipes` applied its own settings over the declared ones.

## Fix
A user's defaults are applied last, before the scenario's keys. Declared `update_bits` are not widened for rare classes
either.

## Cost
Such algorithms pay for the widths that they declare.

## Test
`test_a_slow_uplink_keeps_the_defaults_of_a_user_algorithm` in `tests/training/algorithms/test_user_algorithms.py`.
