# The saved plan of a split mesh was not executed

## Symptom
The independent test of the clients found it. In `split_mesh`, `table:` moved 61 to 413 of over 1,000 saved tiles, the first after
600 s or more.

## Cause
The leader's path ignored the table, and only satellites in the leader's reach get transfers.

## Fix
In a split mesh, the first path is searched over the satellites that the table changes, with their final counts. Seeds 0 to 3 now
move their whole net demand within 1,200 s: 628, 882, 608 and 818 tiles. The tables' sums are larger, because the plan moves some
tiles twice.

Searching over the final counts of all satellites fixed seed 1, but not seed 0, whose supplied group lacks some classes.

The time can still differ from that of `planned`. Seeds 0 and 1 take 659 s and 658 s, but seeds 2 and 3 had not finished at 1,200
s, against 810 s. A table fixes final counts, and cannot express tiles that travel with the leader.

## Cost
A table for a few satellites of a split mesh draws the first leader to them, until the path is searched again.

## Test
`test_first_leader_in_a_split_mesh_reaches_the_satellites_of_a_move_table` in `tests/planning/test_plan_execution.py`.
