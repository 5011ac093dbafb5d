# A second `resume` during a long transfer emptied the batteries

## Symptom
The fault check killed a `downlink` job twice while one plan's transfers lasted. It then handed off 42 tiles instead of 49 in the
next epoch, and ended with another model. `check` passed, since the satellites had only spent less.

## Cause
A restarted satellite records the debit of each open transfer again, but saves no account until its next plan. The following start
found a debit in a later history file than the one that had written the gauge. It took the gauge for a restored backup and discarded it,
so the satellite assumed that its battery was at the reserve.

## Fix
Opening a gauge stamps it with the present start, which has already compared it with the log and the history.

Ignoring the debits that precede the gauge's time would also work, but would weaken the test for restored backups.

## Wrong guess
All four affected satellites had a `low_income` fault, so the shutdown rule seemed to be wrong. It only made the lost energy visible sooner.

## Test
`tests/runtime/files/test_gauge_file.py`. The independent audit found the same bug with Ctrl-C, and its reproduction passes with this fix.
