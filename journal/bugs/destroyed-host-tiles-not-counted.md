# The tiles of a destroyed host were not counted

## Symptom
One of three hosts lost its disk while its satellites were out of reach. The job exited 0 with no missing tile, although 600 were gone.
`resume` trusted that count and restored nothing, even with the archive.

## Cause
Without an inventory, only the tiles of a silent satellite counted as missing. A satellite that gets no plan never becomes silent.

## Options
| Option | Verdict |
|---|---|
| Count a satellite unless it reported in the last epoch | Its disk can fail after that report, and a report does not read every tile. |
| A separate key for unverified tiles, outside `missing_tile_counts` | The first design. The exit status, `resume`, the deletion of the log, the grids and users' scripts all test `missing_tile_counts`, and each would have needed a second test. |
| Count all tiles without an inventory as missing, and say how many are only unverified | Chosen. No reader can take an unverified tile for a present one. |

## Cost
A healthy host that is merely down at the end now causes exit 4, and a `resume` on every host. `absent-host-missing-tiles-differ.md`
had avoided that, when a late host 0 lacked the others' inventories. They have since been handed over through etcd.

## Test
`test_tiles_of_a_destroyed_host_are_missing_although_it_was_out_of_reach` in `tests/end_to_end/disk_faults/test_data_loss.py`. Before the fix,
its `missing_tile_counts` was empty. It now has 1,800 tiles, and `resume` restores them.
