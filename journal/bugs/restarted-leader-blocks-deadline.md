# A leader that restarted before publishing its plan blocked the run

## Symptom
The simulator's budget seed 4000076 found it, as a deadlock. It needs no budget, only a job with scheduled faults.

## Cause
The new process answered the time service with a failed status. The service abandoned the attempt only without any
answer, so it waited for satellites that had no plan.

## Fix
It abandons the attempt after every answer but a durable status.

## Cost
None.

## Test
`test_leader_that_restarts_before_it_publishes_its_plan_does_not_block_the_deadline` in
`tests/protocol/orbit/test_budget.py`.
