# `compute_logits` detached a client's later steps

## Symptom
The independent test of the clients found it. With a batch size of 16, a discarded forward pass made the run diverge.

## Cause
`Network.compute_logits` resized its buffers, which moved the parameters to another array.

## Fix
A network that is sized for other batches evaluates with a second set of buffers. Keeping only the address would still
have changed the rounding of the later steps.

## Cost
A second copy of the model until the buffers are released, only where training and evaluation differ in batch size.

## Test
`test_equivalent_clients_give_the_same_model` in `tests/training/algorithms/test_user_algorithms.py`.
