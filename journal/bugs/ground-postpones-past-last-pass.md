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

**That fix was incomplete**, as the independent test of the losses showed:

| Case | Cause | Fix |
|---|---|---|
| A second owner had too short a pass, and 0 of 200 tiles came back | The rule needed the capacity for every owner at once. | One owner decides. It also counts if the delay would cost most of its uplinks. |
| With rounds of 27 s, all 100 tiles were sent, and stayed missing | In the first half, no plan collected the receipts. | A plan goes to all satellites while an uplink is open. The ground also decides at once after a new loss. |

**Still missed.** A pass must have room for three plans: for the loss, the uplink and the receipts. The first one reserves the downlink for tiles that the owner has lost, which can block the second.
So a last pass of 30 s restored nothing.

**Cost.** One or two sums of the later contacts for each plan, while a tile is missing.

**Tests.** `test_ground_that_trains_restores_tiles_in_the_last_pass_of_their_owner` and `test_owner_with_too_short_a_last_pass_blocks_no_other` in `tests/protocol/orbit/test_restoration.py`.
