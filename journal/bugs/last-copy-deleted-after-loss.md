# A former owner was told to delete the last copy of missing tiles

## Symptom
The independent test of the leader in orbit found it. Without an archive, sat1 handed 100 tiles to sat2 and then had no
contact for 80 s. sat2 was wiped in that gap, and the loss was committed. sat1's next plan made it delete the only copies.

## Cause
`release_copies` forgot a retained row as soon as the new owner had reported, whether or not the former owner had been
told. A plan deleted every copy that it did not list, so the forgotten copy was deleted whatever had happened since.

## Fix
A released row stays in the committed state until its holder reports. It is revoked if the tile goes missing, or if its
owner falls silent or sends a truncated report. Without an archive, a satellite deletes only the ranges that its plan marks
`RELEASED`, and the plan marks the owner's copy `UNVERIFIED` until then, so that the owner reads it at every plan.

`check` reports the old behaviour as `deleted-last-copy`, in any format version. It now also requires a release for handoffs
that the ground leads (`delete-before-release`). The fault check's audit has a rule of its own.

| Option | Judgement |
|---|---|
| Send the ranges of all missing tiles with every plan | It misses a loss that is not reported yet, and every hop carries the list. |
| Let a release hold for the next epoch only | Two satellites that are never in consecutive epochs would never free a copy. |
| The owner reads a tile once, before the release | The first version. Corruption during the holder's gap still destroyed the tile. |
| Explicit releases with an archive too | No copy in orbit is the last one there, and every plan with transfers would grow. |

## The remaining race has no fix
The owner's disk can fail after its last report and before the deletion. Take any protocol that deletes the sender's copy, and a run
without faults in which it does so at time `t`. Let `s` be the last time at which the owner read its disk for a message that reached the
sender by `t`. Messages take time, so `s < t`. In a second run the owner's disk fails between `s` and `t`. The sender has the same
state and messages in both runs, so it deletes in the second one too, and the tile has no copy.

A further report, a delay or a hidden copy only moves `s` and `t`. The expected failure is independent of them: it finds the step of the
deletion, and destroys the disk just before it. Only a sender that never deletes would pass. Every move would then be a replication,
against P1's limit on copies, and would free none of `data.storage_bytes`. The same failure just after `t` loses the tile in any
design with one copy, as it does every tile that never moved. `ground.archive` is the second copy.

## A second attempt: keep the released copy
In the job of the expected failure, the receiver's disk was replaced at different steps after the handoff. A bisection put the first loss into the epoch whose report releases the copy,
and no sampled earlier step lost a tile. That report leaves at 25.85 s, and the plan that deletes the copy starts at 26.20 s.

The satellites were then patched to ignore every release. With captures and the policy `full`:

| | Delete on release | Keep the copy |
|---|---|---|
| The three tiles of the expected failure | Lost | Kept |
| Ample storage: moved tiles, skipped captures | 207, 0 | 207, 0 |
| Storage for 30 tiles: moved tiles, skipped captures | 139, 87 | 57, 117 |

With full stores, that loses 30 images in every run, to protect against one fault in a short interval. Deleting a copy only once its storage is needed would avoid this price, but
has the same race at each such deletion, by the argument above. It would also store every moved tile twice on the real disks. It was not built.

## Cost
Without an archive, a moved range adds up to three rows to plans, and the new owner reads it twice instead of once. After 20
epochs of `full` on 9 satellites, the mission time rose from 190.195765 to 190.195825 s with the ground as leader, and from
172.965139 to 172.965213 s in orbit. With an archive both were unchanged.

## Test
`test_release_is_revoked_if_the_new_owner_is_wiped_before_its_execution` and
`test_new_owner_finds_corruption_while_the_release_is_pending` in `tests/protocol/state/test_last_copies.py`. The seeded bug is
`forget_copies_at_their_release`. The simulator's seeds from 5,000,000 compare each deletion with the disks' bytes.
