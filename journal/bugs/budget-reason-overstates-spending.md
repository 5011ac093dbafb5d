# The reason overstated the spent energy

## Symptom
The independent test of the leases found it. It said "46.85 Wh are spent" where 23.63 Wh were debited.

## Cause
The leader added its reserve for checkpoints to `spent_wh`, which the reason printed.

## Fix
The leader states only what the next epoch needs, and its reserve. The ground adds what is spent once it has the final
report, and names unreported leases separately.

## Other options and wrong guesses
Letting the leader print its own total gave 6.4 Wh for 17.8 Wh, because its final checkpoint had not been sent yet.

## Cost
The figure includes the bundles' margin for retries: 17.94 Wh for 17.84 Wh of debits in the original case.

## Test
`test_reason_states_the_debited_energy` in `tests/protocol/orbit/test_budget.py`.
