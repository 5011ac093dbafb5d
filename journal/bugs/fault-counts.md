# Three wrong counts of faults

## A disk fault of the last epoch was counted, but not applied
Damage is applied at the boundary before the next attempt, and the last epoch has none.

| Option | Verdict |
|---|---|
| The leader passes one more boundary before its Finish | It misses a host that returns after the end, and `resume --finish`. |
| Each host passes that boundary itself, and advances its checkpoint | An extension would then skip the named targets of a role's row that fell between two plans, since only the next plan reveals them. |
| Each host applies what that boundary would, and records `(fault, satellite)` as applied | Chosen. The checkpoint keeps its time, so an extension passes the same boundary as an uninterrupted run, and skips only that damage. |

A boundary takes the copies for stale-disk faults before it applies damage. The final damage therefore keeps a copy of each directory that
it strikes, from which the next boundary takes its copies. A first version also used that copy for a stale-disk fault that fires at the same boundary.
After a kill between the damage and its record, the repetition would then have undone the fault. That was found by reading, not by a test.

A disk fault now counts only once a host has applied it, so the count and the damage cannot differ.
`tests/end_to_end/disk_faults/test_final_tiles.py` compares an extension with an uninterrupted run for three kinds.

## A scheduled fault hid real damage
After a scheduled corruption, every later bad tile of that store was attributed to it. A rollback without effect was never "discovered",
so it explained the next lost directory.

The injector now records the tiles that a restart would find, before and after its damage. Any other tile that disappears without a `Deleted`
event is real damage. Comparing the segments' bytes would have been cheaper, but it is wrong: after damage to the journal, a restart lacks intact
tiles until its next plan. So the injector opens a real `TileStore` on hard links to the segments. A wipe needs neither reading.

The risk is a false alarm, which would make a repeatable run look unrepeatable. In 60 runs on real processes, with 1,538 random faults of the disk
kinds and crashes, both leaders, and with and without an archive, `unscheduled_fault_count` was always 0.

Later damage to such a store's other files, such as a client state, is still attributed to the scheduled fault.

## A fault of a vacant role was counted
`FaultSchedule` no longer begins a fault that has no target.
