# A kill before a `diverged` Finish made `resume` train on

## Symptom
The independent test of the core killed a diverged run after its last commit. `resume` gave 3 epochs and 23.2 s instead of 2 and 15.8 s.

## Cause
The number of diverged updates existed only in the leader's memory.

## Fix
The ground logs it as `Commit.diverged_count`, and finishes if the head of the log has it.

## Cost
None. Other commits omit the field, so bundles keep their size.

## Test
`tests/protocol/ground/test_interrupted_entries.py`.
