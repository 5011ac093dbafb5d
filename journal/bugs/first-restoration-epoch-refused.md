# After a lease, the first restoration epoch was refused and still charged

## Symptom
A job that needed 58 Wh of a budget of 70 Wh ended with 191 of 206 lost tiles missing. Its summary stated 44.7 Wh, and the
satellites had debited 9.1 Wh.

## Cause
A leader confirms the stop during its last surplus epoch, and the ground ended the lease at once. That epoch still occupied every
satellite, so all refused the ground's first plan. A refused plan brings no report, and its 150 s of uplinks were charged in full.
[An earlier fix](final-poll-during-surplus-epoch.md) had accepted this cost for polls, and overlooked the uplinks.

## Fix
- The confirmation states when the last epoch ends. If the ground awaits any satellite, it keeps the lease open until then.
- The confirmation can be lost, and other forks send none. So the ground uplinks tiles only to a satellite that has reported to it
  since the lease (`PlannerInput.possibly_leased`). A refused plan is then only a poll.

The job now restores all 206 tiles, and both the summary and the debits are 58.1 Wh.

## Options
| Option | Why not |
|---|---|
| Only wait for the epoch's end | It fails when the confirmation is lost. |
| Only poll first | All satellites would refuse that poll and become suspects, and it would be charged. |
| Zero `missing_counts` in the snapshot | My first version. The planner also derives the width of tile ids in a plan from those counts. |

## Cost
A restoration after a lease begins with one polling epoch of 30 s, which follows the target.

## Test
`tests/protocol/orbit/test_restoration.py`. Both tests failed before the fix.
