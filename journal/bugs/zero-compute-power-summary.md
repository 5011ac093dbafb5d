# `energy.compute_w = 0` made a fault-free run fail its own check

## Symptom
The independent test of the settings found it. The summary's `energy_wh` was 1.5e-9 Wh below the log's.

## Cause
For an uncommitted epoch, a planned energy of 0 stood for "the committed chain has this plan". A lone trainer without
compute power really plans 0, while its commit charges the loopback hops.

## Fix
Whether the plan is provisional is looked up.

## Cost
None.

## Test
`tests/results/test_summary_energy.py`.
