# A stopped FedBuff run of format 8 crashed when it was resumed

## Symptom
The first test of the format 8 fixtures found it. `resume` of a FedBuff run that commit 1e7ce313 had left in mid-epoch ended with
`TypeError: reduce() of empty iterable`. The other twelve stored runs, of seven modes, continued.

## Cause
A plan had gained the field `exchange.step_size`, with the default 0, while the format's number stayed 8. The new coordinator executed the stored open plan, and took a step of no updates.

## Fix
A step size of 0 stands for `training.buffer_size`, which is what that release used. The format is now 9.

## Options
Converting the entry as it is decoded is not possible, because the decoder does not know the scenario.

## Cost
None. The fixtures of format 8 add 10 MB to the repository.

## Test
`test_run_continues_from_its_stored_inputs[fedbuff-killed]` in `tests/compat/test_stored_modes.py`.
