# A lost start of host 0 within one epoch gave `violated`

**Found by** the fix of [the restored backup](restored-host-0-violated.md), in a recorded history. It needs a standby that
leads throughout, and two restarts of host 0 that skip no epoch.

**Cause.** Such a start left no trace, so its absent file was equal to removed events. No rule in the checker alone can tell them apart.

**Fix.** `HostStarted` has a `start_id`, which host 0 sends with each request for a history. The other launchers record it once as
`HostZeroSeen`. An id without a file is a gap between the files around it. Without that event, or if the file exists, absent
events remain violations.

**Cost.** One event per host and start of host 0.

**Failed attempt.** At first only the ids placed a lost start, so a replacement whose clock was behind got no gap. The order of the `HostZeroSeen` events now places it too.

**Tests.** `test_start_of_host_0_that_only_another_host_recorded_is_a_gap` in `tests/checker/test_verdicts.py`, and
`test_extension_replaces_each_inventory_and_every_host_exits_0` in `tests/end_to_end/host_faults/test_host_restarts.py` for the real events.
