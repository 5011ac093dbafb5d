# A loaded backbone reached orbit without a link

## Symptom
The independent test of the training found it. A factory loaded 45% of the weights, which need 1,425 s on the only uplink. Version 1 arrived after 19 s, and `check` passed.

## Cause
A lease carried initial weights only if the model was pretrained, which is a majority vote. Otherwise the leader took them from its own copy of the factory.

## Options
Sending the whole vector whenever one matrix is loaded would charge a full uplink for a fixed table of positions, and a new model's later leases are in a smaller stage.
So a lease carries only the loaded tensors, in float32. After the first round its checkpoint has the trained ones, and it adds the frozen ones. Patterns such as an identity are not sent.

## Fix
`ParameterLayout.loaded_segments` lists them for the lease and the planner. `ModelEncoded.loaded_count` (format 9, default 0) lets the checker require their arrival.
Version 1 now arrives after 1,916 s. Arrays outside the flat vector, such as constant buffers, are still not charged on any link.

## Test
`test_first_lease_carries_the_loaded_part_of_a_new_model` and the two tests after it, in `tests/protocol/test_preinstalled_weights.py`.
