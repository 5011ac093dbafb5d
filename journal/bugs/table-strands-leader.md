# A move table stranded the leader in a part of the mesh that lacks classes

## Symptom
The independent test of the fixes found it. A table that moves 5 tiles between two satellites with 2 of 10 classes drew the
lease there, and the job ended at its horizon with an accuracy of 0.18. Release 0.3.0 reached the target in 163 s.

## Cause
The fix in saved-plan-not-executed.md hid all other satellites from the leader's first path, whatever that cost. Later paths
start at the leader, so it never left.

## Fix
The table draws the leader only if its satellites will hold as many classes as the best part of the mesh holds now. Requiring
all classes would undo the earlier fix for a plan whose supplied group lacks some.

That first counted the classes of all the table's satellites together. The independent test of the core then stranded the leader
with rows in two disconnected parts of 5 classes each. A second version counted each group that an orbit's crosslinks connect, and the
independent test of the fixes broke that with one contact after the horizon. Now the parts of the present instant are counted, on both sides of
the comparison, and the table must be executable: within each group that the next orbit connects before the horizon, its changes sum to zero.

## Still open
A third test broke that too, with a contact that is too slow or too late to carry the table. Any such rule guesses whether the move will
happen. A real fix lets a leader leave a part that lacks classes once the move has failed, which changes the lease protocol. The rule stays,
because the bug that it fixed was silent and needed only a saved plan, whereas this one exits 3 and needs a table that cannot be executed.
`tests/known_issues/test_move_table.py` shows it.

## Cost
A table for a part with fewer classes may stay unexecuted, as in 0.3.0.

## Test
`test_move_table_does_not_draw_the_leader_to_satellites_that_lack_classes` and
`test_move_table_does_not_pool_the_classes_of_disconnected_parts` in `tests/planning/test_plan_execution.py`.
