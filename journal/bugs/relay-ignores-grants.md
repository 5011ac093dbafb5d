# After a station outage, a relay ignored new leases

## Symptom
The independent test of the leases found it. Training resumed at 865 s instead of 400 s.

## Cause
A relay kept its last four checkpoints, committed or not, and silently dropped a Grant for one that it had evicted.

## Fix
A station's acknowledgement names the newest committed checkpoint, and the relay keeps that one besides its last four.
Relays further from the ground get no such acknowledgement. Any relay that lacks the checkpoint returns the lease at
once, so the ground tries the next without waiting for a timeout.

## Cost
A relay keeps up to five checkpoints instead of four.

## Test
`test_relay_keeps_the_committed_checkpoint_through_a_station_outage` and
`test_relay_without_the_checkpoint_returns_the_lease_at_once` in `tests/protocol/orbit/test_budget.py`.
