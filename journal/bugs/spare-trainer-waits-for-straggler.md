# Every round waited for a straggler that `min_participation` did not need

## Symptom
The independent test of the core found it. With 12 satellites and a share of 0.9, one slow satellite made rounds take 158 s
instead of 8 s.

## Cause
The spare trainers were rounded up, and were mandatory at any delay.

## Fix
If enough trainers are ready in a third of the round, and only spares are missing, the round is searched again with the spares
that are ready by then. It is taken if it is three times as short. A failure without a spare repeats the round, which costs less
than such a wait.

`test_deadline_admits_spare_trainers` required a 12 s round to wait 200 s for a spare, which is this bug. It now uses 20 s, and
also asserts the number of trainers.

## Cost
Such a round may have no spare, so one failure can cost it.

## Test
`test_round_does_not_wait_for_a_spare_trainer_that_is_far_slower` and `test_round_keeps_the_spare_trainers_that_are_in_time` in
`tests/planning/test_slow_resources.py`.
