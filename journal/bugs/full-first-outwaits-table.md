# `full-first` waited past the end of the contact table

## Symptom
The independent test of the fixes found it. With full stores and a table of 6,000 s, the job ended `infeasible` without a round.

## Cause
The move ended after 1.5 idle orbits or a quarter of the horizon. Both lay after the last contact. The condition that was removed
for `full-first`'s early start had hidden this.

## Fix
The quarter is taken of the horizon or the table's last downlink, whichever is first. While the ground leads, the last uplink
counts too. A first fix used the table's last row of any link, and the independent test of the core broke it with permanent crosslinks.

## Cost
That job reaches its target at 1,643 s. Release 0.3.0 took 113 s, since it gave up after one empty solve. A move that needs over a
quarter of a short table is now cut off there.

## Test
`test_full_first_trains_before_a_short_contact_table_ends` in `tests/planning/test_plan_execution.py`.
