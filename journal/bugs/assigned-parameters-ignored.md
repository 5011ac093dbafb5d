# An assignment to `task.model.parameters` never reached the model

## Symptom
The independent test of models found it. `parameters = parameters - step` diverged where `-=` reached the target.

## Cause
The assignment created an attribute on `MeteredModel`, which the model never read.

## Fix
`MeteredModel.parameters` is an ordinary array that is copied into the model before each use. A setter that copies into
the model's vector was rejected: it would also change a reference that the client took before the assignment.

## Cost
One copy of the parameters per step, for users' algorithms only.

## Test
`test_equivalent_clients_give_the_same_model` in `tests/training/algorithms/test_user_algorithms.py`.
