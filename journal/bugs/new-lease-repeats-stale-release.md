# A new lease executed a stale release

## Symptom
The independent test of the core found it. Without an archive, a new owner lost its directory during a stop. After `resume` the holder
withheld the release, but the leader crashed before the next ground pass. The next lease deleted the last copies of 15 tiles.

## Cause
A satellite withheld a stale release until any plan had listed the tile as retained, and remembered that in its memory. The plan
could belong to a fork that was then abandoned, while the ground's state still had the old release.

The same memory left every later cause without protection: once a tile had been retained, a second exclusion of a host, or a
second start with damage, did not make its release stale again. A tester suspected this from the code. Also, each start removed
`stale-releases.json`, so a second `resume` forgot the tiles that the ground had meanwhile recorded as missing, which an old fork
could still release.

## Fix
Staleness is now a property of the release, and the satellite keeps no state for it. A released row carries the epoch of the
owner's report on which it rests, in the committed state and in the plan. A launcher stores the stale tiles with the epoch in which
each cause first reached it, and keeps the file across starts. A holder executes a release only if its report is from a later
epoch. Epochs are numbered across forks, so this holds for any fork, old plan or restart. The epoch itself does not count, since
`resume` may repeat an epoch whose reports are from before the stop.

| Rejected option | Why |
|---|---|
| End the staleness when the ground has committed a later epoch | That commit may be of another fork than the plan that retained the tile. |
| Store the retained tiles in the account | It covers restarts, but no fork. |
| Revoke each release whose owner is absent from a commit | A holder and an owner that are never in contact in consecutive epochs would keep the copy for ever. |
| Renew the epoch while a host stays excluded | No copy would be freed until the host returns. |

## Cost
After damage or an exclusion, a release from the first epoch is withheld as well, and its copy stays about two epochs longer.
Without an archive, a compressed Grant changes by a few bytes. A plan has no further row or column.

## Test
`test_new_lease_does_not_execute_a_release_that_an_abandoned_lease_revoked` in `tests/end_to_end/disk_faults/test_stale_releases.py`, and
`tests/end_to_end/disk_faults/test_stale_release_file.py` for second causes and restarts.
