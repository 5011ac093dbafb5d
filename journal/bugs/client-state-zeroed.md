# A client's `task.state` was zeroed

## Symptom
The independent test of the clients found it. A state that held `task.model.parameters` was all zeros in the next round.

## Cause
It was a view of scratch memory, which is released before the state is stored. A gradient had the same fate.

## Fix
`MeteredClient` copies the state. It also gives the client its own copy of the broadcast, which a model worker shares
between satellites.

## Cost
Copies of the state and the broadcast in each round of a user's algorithm.

## Test
`test_the_client_state_may_hold_the_parameters_and_a_gradient` in `tests/training/algorithms/test_user_algorithms.py`.
