# The stage `head` replaced a partly loaded classifier

## Symptom
The independent test of the training found it. A factory loaded 9 of 10 rows. Round 1 changed them by 88%, and the accuracy fell from 0.80 to 0.59.

## Cause
A tensor counted as loaded only if all of it was equal for two seeds. The same rule let whitening and tying overwrite a first layer with added bands.

## Fix
A matrix also counts as loaded if a whole row, or 5% of its elements, are equal and not 0. Equal values of one magnitude do not count, because random signs give those.
The vote on whether the model is pretrained is unchanged. It costs one comparison for each new matrix.

## Test
`test_stages_follow_the_keys_and_the_model` with `build_with_added_class`, in `tests/training/models/test_fine_tuning_stages.py`.
