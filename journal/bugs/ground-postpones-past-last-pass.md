# A job that trained on the ground postponed a restoration beyond the owner's last pass

**Found by** a tester, in `downlink` jobs with a horizon of 400 s. It was reproduced in 1 of 40 generated jobs of four satellites with random passes, judged by the fault check's rule for a restorable tile.
The ground learned of 40 lost tiles at 65 s. Their owner's only pass ended at 171 s, and they stayed missing.

**Cause.** In the first half of its horizon, a job with a target always postponed a restoration. Only the second half [compared the tiles with the later uplinks](restoration-postponed-too-long.md).

| Option | Verdict |
|---|---|
| Apply the second half's rule from the start | A loss that no uplink can ever carry would take half of the job's time from its first minute. |
| The new rule also for a leader in orbit | Not built. It must return its lease, which stops the training, and it would sum the later contacts in every round. |
| **Restore now if the tiles fit into the remaining uplinks, but would not at the next decision** | Chosen. |

**Fix.** That is `must_restore_now`. While a responsive owner lacks tiles, the ground also decides ten times for each horizon, and not only every 600 s.
None of 100 further generated jobs ended with a restorable tile missing. They also showed a division by zero, for a link without any time left, which only printed a warning.

**Cost.** One or two sums of the later contacts for each plan, while a tile is missing.

**Test.** `test_ground_that_trains_restores_tiles_in_the_last_pass_of_their_owner` in `tests/protocol/orbit/test_restoration.py`.
