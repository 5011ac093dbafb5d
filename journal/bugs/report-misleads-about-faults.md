# Three tables of a report misled about faults

**Found by** the independent test of the clients.

| Symptom | Cause | Fix |
|---|---|---|
| A restoration of 65.7 Wh was in no energy statement. | `energy-use` had only the parts of `energy_wh`, and the restoration came after the target. | The table has two rows with `is_after_mission_time`, and the sentence on the energy after the mission time includes the restoration. |
| A wipe that cost 34 updates was given 12.67. | All faults of a satellite shared its missed updates until it trained again. | Only active faults share them, and disk faults while the store is empty. A fault that has ended counts only if there is no such cause. |
| `epochs` named the successor as the leader of a failed epoch, and `leaders` the satellite that crashed. | One took the commit's author, and the other the plan's. | Both take the plan's. |

**Test.** `tests/report/test_overlapping_faults.py`.
