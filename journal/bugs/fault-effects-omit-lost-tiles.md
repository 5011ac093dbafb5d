# The report said that a wiped disk cost nothing

## Symptom
The independent test of the clients found it. After a wipe 0.1 s before the end of an epoch, the summary had 4,000
restored tiles and `fault-effects.csv` had none.

## Cause
A fault's span ended in its own epoch if the satellite had reported in it, although the report could precede the fault.
Losses that were first reported after the target were not read at all, so a wipe in the last epoch also cost nothing.

## Fix
A disk fault's span extends to its satellite's next report if that has new losses. The time after the last epoch is one
more row of costs, with the losses that were reported in it.

## Other options and wrong guesses
Always adding the next epoch would give a harmless fault a share of other faults' costs.

## Cost
Two disk faults of one satellite in consecutive epochs share the second one's losses.

## Test
`test_wipe_at_the_end_of_an_epoch_has_its_lost_tiles` in `tests/report/test_run_report.py`, and
`test_disk_fault_after_the_report_has_the_losses_of_the_next_one` in `tests/report/test_findings.py`.
