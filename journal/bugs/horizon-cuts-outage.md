# An extension did not charge the rest of a coordinator's outage

## Symptom
Found by reading, while [the coordinator's pending faults](resume-drops-coordinator-faults.md) were fixed. If the ground
leads, an outage that spans the horizon added only its part before the horizon, even after the run was extended.

## Cause
The last commit's `outage_s` is cut so that the job ends at its horizon, and nothing recorded the rest.

## Fix
Such a commit has `deferred_outage_s`, and the next epoch that the ground leads adds it to its own outage. The field is absent
from every other commit, so no entry of a run without such an outage changes. The mission time gains the whole `duration_s`.

That epoch at first had a normal plan. The independent test of the core showed that its round then reached the target at the new horizon, long before
the outage ended, and that a lease dropped the rest. It now has no actions and lasts 1 ms, and a lease waits for it.

## Cost
One optional field in format 4.

## Test
`test_outage_that_the_horizon_cuts_short_is_charged_in_full_by_an_extension` and
`test_extension_completes_no_round_before_the_outage_ends` in `tests/protocol/ground/test_coordinator_faults.py`.
