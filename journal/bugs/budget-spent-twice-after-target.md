# Restoration spent the energy of the surplus rounds again

## Symptom
The independent test of a leader in orbit found it. 42.18 Wh were debited of 25 Wh.

## Cause
After the target the ground commits no report, so `spent_wh` lacked the surplus epochs. The restoration planner spent
that energy a second time.

## Fix
The heartbeat that confirms the stop states the lease's total. Until it arrives, the lease's limit stays reserved
([lease-limits.md](../lease-limits.md)).

## Cost
The original case now ends with unrestored tiles, because its budget does not cover them.

## Test
`test_surplus_rounds_count_before_a_restoration` in `tests/protocol/orbit/test_budget.py`.
