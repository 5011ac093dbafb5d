# `learning_rate` under `auto` turned the BatchNorm freeze off

## Symptom
The independent test of the clients found it. With a key of local SGD, `auto` trained with batch statistics on skewed
data. A named `shampoo` froze them, unlike every other named algorithm.

## Cause
The decision was part of `list_deep_settings`, which only some branches of `list_recipes` call.

## Fix
`should_freeze_statistics` decides for every recipe of a deep model.

## Cost
A named `shampoo` now uses batch statistics, as the manual says, and so is slower on skewed data with BatchNorm.

## Test
`test_only_auto_freezes_statistics_also_behind_zeros` in `tests/training/pytorch/test_module_state.py`.
