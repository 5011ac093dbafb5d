# `check` passed several damaged histories

## Symptom
The independent test of the checker edited single events of a run with a leader in orbit, and read the history's
decoder.

## Cause and fix
| Edit | Cause | Now |
|---|---|---|
| A dropped `ParcelSent` | Without its first hop, a bundle seemed to start at a relay. | A debit for a reception, and a bundle on the ground, need their parcel: `causality`. |
| Halved `bits` | For a small parcel, the header is most of the charge, and it was not required. | `wrong-nominal-size`. |
| Another `Stepped.update_checksum` | Only steps that a commit names were examined, and a standby's stood in. | Every step must apply its own sum once: `wrong-server-step`. |
| Shifted `Deleted.ranges` | Deleting a tile that was not held had no effect. | `deleted-absent-tile`, for runs that began in format 4. |
| A complete line of invalid JSON | Every syntax error counted as a killed writer's partial line. | Only a prefix of a JSON value does: else `history-malformed`. |

## No bug
A duplicated `ParcelSent` is what a rewind records. It names the same mission time on the same link and the same debit,
so it is one transmission. A copy at any other time needs its own debit. More copies than terms are [now a violation](check-passes-mutated-records.md).

Events after a NUL hole are not replayed, because the store's and the battery's state between is unknown, and each later
event would be a false violation. The verdict equals that of a file cut at the hole: what the log needs from there on is
unverified, and a finished run is `history-incomplete`.

A dropped parcel that never arrived still passes. Nothing rests on it, and its sender's debit counts.

## Cost
None measurable. A bit error in a history line is now a violation, as the manual said.

## Test
The edits from `omit_all_parcels_of_a_heartbeat` to `delete_tiles_that_the_store_lacks` in
`tests/checker/test_orbit.py`, and the two tests of lines in `tests/checker/test_verdicts.py`.
