# An owner reported damaged tiles as intact, and their last copies were deleted

**Found by** the independent test of the disks, whose random faults made senders unlink the last intact copies of tiles. That was
taken for [the known window](last-copy-deleted-after-loss.md) between an owner's report and the deletion.

**Trace.** In 24 real runs without an archive, each corruption and unlink was logged with its epoch. Four runs unlinked a last copy.
In three, the corruption followed the report. In one it preceded the report. A directed run then lost 49 tiles for good.

**Cause.** The owner read its new tiles when its plan arrived, but reported at the end of the epoch. Damage during its training and
transfers went unnoticed. So did an emptied directory, unless the owner also had a receipt to send.

**Fix.** The owner reads these tiles just before it builds its report, and then verifies that its files are still in place
(`protocol/satellite/state_machine.py`). The directed run loses no tile.

**Cost.** The same reads, later in the epoch, and one `stat` per store file with each such report. The window after the report remains.

**Test.** `test_new_owner_reports_damage_between_its_plan_and_its_report` in `tests/protocol/state/test_last_copies.py`.
