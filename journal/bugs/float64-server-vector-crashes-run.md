# A float64 server vector crashed round 2

## Symptom
The independent test of the clients found it. `validate` passed, and `run` ended with a traceback about the broadcast's
size.

## Cause
The codec viewed the vector's bytes without a conversion, and the trial had one round, which reads no state.

## Fix
Broadcast vectors are converted to float32, and a wrong shape is refused by name. The trial of a user's algorithm has
three rounds.

## Cost
Two more trial rounds of ten samples.

## Test
`test_a_server_vector_of_any_name_and_type_is_kept_and_sent` and
`test_validation_refuses_a_server_vector_of_another_shape` in `tests/training/algorithms/test_user_algorithms.py`.
