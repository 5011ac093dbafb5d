# Tiles at the end of a run

## The problem
Without an archive, one run ended with 716 missing tiles, of which former owners still held 59. And if a store was
damaged from outside and no satellite read the damaged tiles, `check` called the run `violated`, although the run's own
final verification had counted them.

## Former owners
A lost tile needs two epochs to return: one for the owner's report, and one for the former owner's receipt. The job
stopped at its target as soon as the archive had nothing to restore.

| Option | Judgement |
|---|---|
| Count a tile as present if any store has it | The summary would contradict the log, and the owner could not train on it. |
| Poll every satellite after the target, as with an archive | The first version. It added an epoch to a job that had nothing to recover, and an existing test failed. |
| Poll the owners of tiles with a retained copy, then wait for the former owners of lost ones | Chosen. |

The wait has the restoration's limits, not the polling's 300 s, because these tiles cannot be replaced. It ends early
for a former owner that reports without the copy. That report must be of an epoch with no other return and no open
transfer, since either can hide a copy.

A second gap appeared while testing. An owner "reported a tile intact" from its index, so damage since the receipt did
not stop the release of the other copy. Without an archive, it now reads its new tiles once more before that report.

A job that ends at its horizon, on a plateau or on request runs no further epoch. Neither does one whose damage only the
final verification finds. Its summary gives `recoverable_tile_count`, and continuing the run returns those tiles.

## Damage that no satellite noticed
| Option | Judgement |
|---|---|
| Excuse every tile that the final verification lacks | A store that dropped a tile by a bug would pass. |
| Have every satellite read all tiles before the last commit | It reads everything twice, and needs a contact with each satellite. Not built. |
| Record in the inventory the evidence that a restart would record: the journal's length, and bad tiles or frames | Chosen. |

`check` then gives `incomplete`. A tile that the store itself removed, or that was damaged after the run, is still a
violation. All 20 cases of the fault check pass without its former exception, on a job in orbit without an archive.
