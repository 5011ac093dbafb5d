# A job postponed its restoration until it no longer fitted

**Found by** the review of [an earlier fix](restoration-forfeits-target.md), of which it was a regression.

**Symptom.** Eight satellites, a leader in orbit, and 100 tiles of 27 MB wiped at 20 s:

| Target, horizon and uplink | Before | Now |
|---|---|---|
| 0.8, 200 s, 280 Mbit/s | Target missed, 100 tiles missing | Target missed, none missing |
| 0.6, 280 s, 500 Mbit/s | Target at 241 s, 95 missing | Target at 241 s, none missing |
| 0.6, 370 s, 130 Mbit/s (the earlier bug) | Target at 241 s, none missing | The same |

**Causes.**

1. The job waited as long as the trend of its accuracy met the target. That trend is optimistic.
2. Once the whole uplink no longer fitted, the leader restored nothing.
3. After the target, the owner must first answer a poll, since it may still be under the lease. That poll took 30 s of the remaining 31 s.
4. Found by the new test: a job that trains on the ground planned no epoch for the receipts of its uplinks, unless a downlink was busy or the scenario had faults. All 40 tiles were sent, and still counted as missing.

| Option | Verdict |
|---|---|
| Postpone until the tiles just fit on one uplink | By calculation, the third job would stop at 204 s and miss its target. Its tiles need 166 s on one uplink, but arrived within 91 s over several. |
| Drop the trend, and always wait for the last time | A job whose accuracy is flat would never train on its tiles again, and would have no time for a second attempt. |
| **Postpone only while the later contacts can carry the tiles** | Chosen. The trend can now only bring a restoration forward. |

**Fix.** `_can_restore_later` sums the uplink rates that reach each owner, from two rounds ahead up to the horizon, and requires 1.5 times the missing bytes. A job that trains on the ground also
subtracts its polling interval, and counts half of the time. A leader returns its lease for the tiles that fit, and the ground then does not postpone them again. The poll takes at most a tenth of the remaining time.

**Cost.** One timeline of 30 slots for each 600 s that the sum needs, in each round of the second half of the horizon while a tile is missing. A late loss can now cost a job its last rounds.
The sum ignores the batteries, and a lease still waits for no uplink that takes over half of the horizon.

**Tests.** In `tests/protocol/orbit/test_restoration.py`: `test_mispredicted_target_postpones_a_restoration_only_while_it_fits`, `test_late_loss_is_restored_in_part` and
`test_ground_that_trains_collects_the_receipts_of_a_restoration`. In `tests/runs/test_restoration_between_leases.py`: `test_target_shortly_before_the_horizon_leaves_time_for_the_restoration`.
