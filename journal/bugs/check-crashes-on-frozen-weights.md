# `check` crashed on exact updates with frozen weights

## Symptom
The independent test of the model fixes found it: `fedavgm` with `update_bits = 64` and a frozen layer ended `check` in
a `ValueError`. It also reported that the exact updates of a run upgraded from 0.3.0 were not verified. The only form of
that which was reproduced is the same crash.

## Cause
Updates [no longer hold frozen weights](exact-updates-carry-frozen-weights.md), but the checker took an update's
first values for the whole flat vector. The codec had the opposite mistake: it misread an update of 0.3.0, so a lost
state file of that release could not be recomputed.

## Fix
An update's file lists `frozen_ranges`, and the checker expands the update with zeros. A file without them has the full
length. The codec decodes both lengths.

## Other options
The Genesis of an upgraded run cannot gain a field. Inferring the ranges from unchanged weights is ambiguous, since
rounding can absorb a small step.

## Cost
16 bytes for each frozen range in the newest update's file.

## Test
`tests/checker/log/test_frozen_updates.py`. Runs of 0.3.0 with either kind of leader were also resumed and checked.
