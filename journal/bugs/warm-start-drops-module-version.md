# A module that reads its version refused its own run

## Symptom
The independent test of the clients found it. A warm start of torchvision's MNASNet exited 2.

## Cause
`load_state_dict` received a plain dictionary without `_metadata`.

## Fix
The module's own metadata is passed if the file has only the module's names. Other files keep the conversions of old
formats. With a version, BatchNorm no longer adds a missing `num_batches_tracked`, so that is now optional.

## Cost
None.

## Test
`test_a_warm_start_matches_classes_by_name` and `test_a_foreign_file_needs_no_batch_counter_and_one_alias` in
`tests/training/pytorch/test_module_state.py`.
