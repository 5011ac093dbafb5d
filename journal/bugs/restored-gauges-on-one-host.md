# Restored gauges on one host spent energy twice

## Symptom
A satellite leads. The run is stopped, its `gauges` and `satellites/` are replaced with those of an earlier stop, and it is resumed.
`check` reported `energy-refunded` (P4). In the regression test, satellites were credited about 0.8 Wh more than their debits left.

## Cause
After a lease, a plan's level is only an estimate, so it cannot correct an old gauge. `discard_stale_gauges` compared the gauges with
the log only on several hosts. It also relied on the file `last-start` to notice a backup that was copied over the directory.

## Fix
The comparison runs on every host count. Enabling it was not enough for every partial restore: `last-start` is a separate file, and stays
current if only the gauges are restored. So each gauge now holds the id of the start that wrote it, in bytes that were padding. A gauge
is discarded if a later start recorded a debit of its satellite, or if the log shows a later debit.

I rejected comparing the gauge's time with every debit in the history. A prepaid load can begin after the gauge's time, so that rule
would discard current gauges, and `resume` would then change the result.

`tests/end_to_end/disk_faults/test_restored_gauges.py` has both cases.
