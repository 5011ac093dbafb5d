# An extension did not charge the rest of a coordinator's outage

## Symptom
Found by reading, while [the coordinator's pending faults](bug-resume-drops-coordinator-faults.md) were fixed. If the ground
leads, an outage that spans the horizon added only its part before the horizon, even after the run was extended.

## Cause
The last commit's `outage_s` is cut so that the job ends at its horizon, and nothing recorded the rest.

## Fix
Such a commit has `deferred_outage_s`, and the next epoch that the ground leads adds it to its own outage. The field is absent
from every other commit, so no entry of a run without such an outage changes. The mission time gains the whole `duration_s`. The
result can still differ from that of a run with the later horizon from the start, because one plan runs between the two parts.

## Cost
One optional field in format 4.

## Test
`test_outage_that_the_horizon_cuts_short_is_charged_in_full_by_an_extension` in `tests/protocol/test_coordinator_faults.py`.
