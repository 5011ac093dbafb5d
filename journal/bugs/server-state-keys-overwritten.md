# The server's step overwrote an optimizer's state keys

## Symptom
The independent test of the clients found it. `task.state["step_count"]` and `task.state["ranges"]` held the product's
values in the next round.

## Cause
They shared one prefix with the optimizer's tensors, as did `last_step` and `progress`.

## Fix
An optimizer's tensors with those names are stored under `escaped/`, and `task.state` holds only its own. Moving the
product's keys instead would have changed every stored state.

## Cost
After an upgrade in mid-run, an optimizer that uses one of the four names finds it absent once.

## Test
`test_a_server_vector_of_any_name_and_type_is_kept_and_sent` in `tests/training/algorithms/test_user_algorithms.py`.
