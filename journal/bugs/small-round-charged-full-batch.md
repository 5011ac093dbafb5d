# A small round was charged the factors of a full batch

## Symptom
The independent test of the training found it. One sample took 13.4 s with a 3-bit broadcast, 11.7 s with `local_muon` and 13.8 s with `local_kfac`, against 1.3 s with `shampoo`.

## Cause
These recipes work on a round's first 8, or first batch of, tiles. A charge had only a part per sample and a fixed part, so the fixed part held all of those tiles.

## Options
A tile count in the recipe would be wrong for fleets whose satellites take different numbers of samples. Estimating factors from a share of the samples would change the models.
Instead the charge became piecewise linear.

## Fix
`TrainerWork.first_tile_flops` (format 9, default empty) names those parts. `RoundCost.compute_work` subtracts the absent tiles, and `count_samples` inverts it. The ground and the checker do the same.
The three rounds now take 2.8 s, 1.6 s and 1.6 s. A round with at least those tiles costs what it did.

## Test
`test_small_round_is_charged_only_for_the_factors_of_its_own_tiles` in `tests/training/test_round_cost.py`, and
`test_round_of_two_samples_is_charged_the_factors_of_two_tiles` in `tests/checker/energy/test_charges.py`.
