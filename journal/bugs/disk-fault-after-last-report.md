# A disk fault after a satellite's last report was never restored

**Found by** the independent test of the unscripted leads, on real processes.

**Symptom.** A job reached its target and exited 4 with "the run ended first", long before its horizon. In one case a disk was wiped at 400 s, while the job awaited
another satellite's pass at 700 s. In another, a `wipe_live_disk` struck during the one poll after the target.

**Cause.** A report ended the wait for its satellite. The job awaited it again only if it fell silent. A satellite out of contact gets no plan, so it cannot fall silent, and a
live one reports before the damage, which follows at the end of the epoch.

| Option | Verdict |
|---|---|
| Await every satellite until the last scheduled disk fault | A fault at 9,000 s would keep a job of 10 s alive, and random faults have no last one. |
| Read the faults from the log's facts | The position of a fact depends on when a host's history is scanned, so runs would not repeat. |
| **Derive the faults from the schedule and the plans** | Chosen. Both are deterministic, so a new coordinator decides the same. |

**Fix.** `StoppingRule` notes each satellite that a damaging fault has struck. After the target, the job awaits a complete report from an epoch that began after that fault.
This covers a random fault with an old copy too, which can strike in a later epoch than the one that drew it. No decision before the target reads these faults.

**Cost.** The two jobs now end at 1,157 s instead of 724 s, and 90 s instead of 30 s after the target. Only `restoration_s` and `restoration_energy_wh` grow. A plan's random faults are drawn once more.

**Tests.** In `tests/protocol/ground/test_final_polling.py`: `test_disk_fault_between_two_passes_is_restored`, `test_disk_fault_during_the_last_poll_is_restored` and
`test_random_fault_that_strikes_after_its_epoch_is_restored`.
