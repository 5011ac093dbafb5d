# A relay with an old disk started a second fork

## Symptom
The independent test of a leader in orbit found it. The relay opened a Grant that it had long delivered, and 16.76 Wh
were debited of 15 Wh.

## Cause
The time service derived `may_have_arrived` from the hop as recomputed now, and the restored parcel's contact had
closed. The same old disk could repeat any parcel, or bring back a leadership that had been handed over.

## Fix
The gauge holds the time of the last debited hop. If that is later than the mailbox, a satellite under a budget durably
drops its parcels and its lease. If its account shows that only one hop was interrupted, it drops only that parcel, so
an ordinary crash does not cost the lease.

## Cost
A leader with an old disk loses its lease, and the rest of its limit stays reserved.

## Test
`test_relay_with_an_old_disk_starts_no_second_fork`, `test_former_leader_with_an_old_disk_does_not_lead_again` and
`test_leader_that_crashes_during_a_hop_keeps_its_lease` in `tests/protocol/orbit/test_budget.py`.
