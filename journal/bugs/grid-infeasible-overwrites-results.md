# Adding a seed overwrote finished runs with `infeasible`

## Symptom
The independent test of a researcher's workflow found it. Seed 5 had reached its target. After `--seeds 4-5`, its result
was replaced by seed 4's reason for infeasibility.

## Cause
The preflight validated one seed of each setting and gave its verdict to every seed, finished ones included. A seed
changes the start time, and so the eclipses.

## Fix
A verdict belongs to one cell, and finished cells are not validated. If a setting's first pending seed is invalid, all
its pending seeds are validated. The reverse order had the same mistake: after a valid first seed, an infeasible one
became `failed`. A run that is refused as bad input is therefore validated afterwards, and is `infeasible` if that gives
the same reason.

## Other options
Validating every seed in advance is simpler, but adds a forecast for each cell before the first run starts.

## Cost
One validation for each infeasible cell, in every command.

## Test
`test_infeasibility_of_one_seed_says_nothing_about_another` in `tests/experiments/test_grid_results.py`, in three
orders. Its first version shortened the horizon to 30 s to save time, which removed the eclipse and with it the trigger.
