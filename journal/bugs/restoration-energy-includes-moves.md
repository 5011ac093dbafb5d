# A report charged the energy of ordinary moves to a disk fault

**Found by** the independent test of the clients. Under a leader in orbit, `fault-effects.csv` gave 0.913 Wh for restoring 8 tiles,
which can take at most 0.173 Wh.

**Cause.** The report took `transfer_energy_wh - move_energy_wh` for the restorations. But only the first includes the moves of
surplus and abandoned epochs.

**Fix.** The restorations' share is summed over the committed epochs (`results/log_summary.py`).

**Cost.** None.

**Test.** `test_restoration_energy_omits_the_moves_of_uncommitted_epochs` in `tests/end_to_end/disk_faults/test_final_tiles.py`.
