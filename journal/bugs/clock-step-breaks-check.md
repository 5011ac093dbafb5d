# A run that was resumed under an earlier clock failed its check

## Symptom
The independent test of the operator's tools set the clock back by an hour before `resume`, and got `energy-refunded`.

## Cause
History files were named by the wall clock, and replayed in the order of their names.

## Fix
A new file's number exceeds those of the host's other files. That cannot help a replacement host, which lacks them, or a
stored run. So readers order a host's files by their last term and epoch, and by name only where those are equal or
absent.

## Cost
One backward search in each file.

## Test
`test_new_history_file_follows_those_of_a_later_clock` and the test after it in `tests/checker/test_verdicts.py`.
