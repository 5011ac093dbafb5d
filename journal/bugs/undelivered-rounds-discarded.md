# A later horizon discarded the rounds that were undelivered at the first

## Symptom
It was a suspicion from reading the code. A directed test confirmed it: 10 of 30 rounds were lost.

## Cause
The ground revoked the lease at the horizon. `Finish` and `Continuation` were links of the chain too, so the leader's
entries could not extend it even after `resume --finish`.

## Fix
The job ends with its lease open. From format 4 on, a `Finish` or `Continuation` during a lease is no link of the chain.
A final report names the horizon and the limit from which its stop follows, and the ground ignores that stop if either
has risen.

## Other options and wrong guesses
Waiting beyond the horizon for the report would spend energy that the batteries' floors do not cover, and end the job
after its horizon.

## Cost
`resume` refuses a lower or a first budget while a lease is open, which can now be the case after a horizon.

## Test
`tests/protocol/orbit/test_job_end.py`.
