# Large finite weights were reported as a violated promise

## Symptom
The independent test of the settings found it. `server_learning_rate = 1e7` ended with `wrong-checkpoint` and
`wrong-broadcast`.

## Cause
The grid has a largest step, and `GridCodec` clipped the weights beyond it. The checker was right.

## Fix
A server step is divergence if a weight, the lookahead point or a quantized broadcast vector exceeds 45,617, the range
of the narrowest grid. Larger step codes were rejected, because they would change the meaning of stored checkpoints.

## Cost
A maximum and a minimum over each matrix per round.

## Test
`test_a_weight_beyond_the_broadcast_grid_is_divergence` in `tests/training/algorithms/test_user_algorithms.py`.
