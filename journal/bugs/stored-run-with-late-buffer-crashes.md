# `resume` crashed on a run of 0.3.0 whose module has a buffer behind zeros

## Symptom
The independent test of the model fixes found it. The coordinator failed with `could not broadcast input array`.

## Cause
Buffers that change only under trained weights are now found, and appended to the flat vector. The stored states lack them.

## Fix
A run that began before format 4 keeps its flat vector. Such buffers are reset after each step, so the evaluated and the
exported model are the same.

## Other options
Padding the stored state would also change the digests in the history, the standbys' states and the checkpoints in flight.

## Cost
In such a run those buffers are never trained. A replacement host with an empty directory cannot tell when the run
began, and builds the longer vector.

## Test
`test_stored_run_keeps_the_layout_and_metadata_of_its_model` in `tests/compat/test_recorded_contacts.py`, and
`test_a_legacy_layout_keeps_a_buffer_behind_zeros_constant` in `tests/training/pytorch/test_module_state.py`.
