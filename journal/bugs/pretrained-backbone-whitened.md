# Whitening overwrote a pretrained backbone

## Symptom
The independent test of models found it. With a new head larger than the backbone, version 1 changed the loaded matrices
by 81% and 43%.

## Cause
The loaded matrices were known, but only a majority vote over the weights was kept.

## Fix
`ParameterLayout.loaded_names` lists them. Whitening, the bound on initial norms and the rescaling before BatchNorm skip
them. A model is also pretrained if most of its matrices are loaded. One loaded matrix does not suffice, since a fixed
filter bank looks the same.

## Cost
A matrix with a constant initialization, such as an identity, is no longer scaled down.

## Test
`test_whitening_keeps_a_backbone_smaller_than_its_head` in `tests/training/pytorch/test_module_state.py`.
