# A running satellite whose journal was truncated deleted its intact segments

## Symptom
The independent test of the disks found it. 9 of 14 intact segments were unlinked, and 520 tiles were lost.

## Cause
A changed size counted as a replaced directory. The store discarded its index, replayed the short journal, and
unlinked the segments that this did not name. The repair from memory ran only if the size was unchanged.

## Fix
If the journal lacks a segment that the process knows and whose file exists, recovery keeps the state in memory. It
verifies the tiles, writes a new journal and renames that over the old one. The periodic scrub uses the same repair.

## Other options
- Appending the state, as the scrub did, is unsafe if frames are only unreadable for a while. When they return, the
  appended `removed` record would release what they had added.
- Always preferring memory would let a transfer buffer survive `wipe_live_disk`, but not a resume just after it.

## Cost
None without damage.

## Test
`test_running_store_repairs_its_journal_from_memory` and `test_power_loss_during_a_repair_loses_no_tile` in
`tests/storage/test_damaged_store.py`; the simulator's `truncated_journal`; and the fault check's `journals`.
`test_open_store_confirms_only_what_a_restart_finds` had required the loss, and now requires the tiles whose file exists.

## A false violation that the fix caused
Simulator seed 6000115 reported `tile-lost`. The running store recorded its recovery from memory, which ended the
damage for the checker, and crashed before it had rewritten the journal. The store now records that the journal is still
damaged, and the recovery after the rewrite ends that. The seed is pinned in `tests/simulation/test_simulator.py`.
