# Assigned parameters reset BatchNorm's statistics

**Found by** the independent test of the clients.

**Symptom.** SGD with `parameters = start_parameters + change` reached 0.21 with `conv_net_bn`, and 0.64 with `-=`.

**Cause.** The flat vector holds the buffers, so the assignment restored their old values.

**Fix.** Each training pass, and the round's update, takes the buffers from the previous pass. `compute_logits` still uses the whole assigned vector, so a client can evaluate the global model.

**Cost.** A client can no longer set the buffers that it trains or sends.

**Test.** `test_assigned_parameters_keep_the_running_statistics` in `tests/training/algorithms/test_user_algorithms.py`.
