# Open: a warm start with another split is scored on its model's training images

## Symptom
The fix in bug-warm-start-leaks-held-out-images.md left two cases: another `data.split_seed`, which gets no notice, and a model
with `data.split_by_tile`, or of 0.3.0, whose non-default tiles differ from the run's, which gets one. Accuracies are inflated.

## Cause
A model file records neither its split's seed nor its source, and no key selects the split of other tiles than the run's.

## Options considered, none built
- Recording the seed in the file changes the logged model hashes of stored runs with a seed other than 0, and helps no old file.
- The source run's `scenario.toml` has the seed, but a copied model file lacks it, so the hosts of one job could choose different
  splits. Adopting it would also override an explicit key, and change the split of a stored warm start on `resume`.
- A refusal breaks valid warm starts on other images, which the file cannot tell apart.

## Workaround
Use the source run's `data.split_seed`, and for a model of 0.3.0 its `data.tile_size` and `data.bands`.

## Test
`tests/known_issues/test_warm_start_split.py`, expected to fail.
