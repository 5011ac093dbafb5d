# Hosts that repeated `launch` did not join a reopening, and an extension removed the summary too early

**Found by** the review of [an earlier fix](abandoned-reopening-loses-outcome.md). The first case was a regression of it.

**Symptoms.**

1. Host 0 ran `resume` to verify the tiles of a finished job, and the others repeated `launch`, as a service manager does. They exited 0 at once, so host 0 never had its majority.
2. `resume --set training.horizon_s=...` on host 0 alone removed the summary. If no other host followed, `resume --finish` published the completed job as `stopped`.

**Causes.** A repeated `launch` joined only an open log, and host 0 now waited before it opened the log. That wait also applied only to a reopening without epochs.

| Option | Verdict |
|---|---|
| A repeated `launch` always waits, like `resume` | Every restart of a finished host would take the stall timeout while its log is in etcd. |
| Host 0 renews its query like a heartbeat | Its verification of the log can pause the renewals for longer than a brief wait. |
| **A repeated `launch` waits while host 0's query is in etcd** | Chosen. |

**Fix.** `LogState.awaits_majority` tells a host that such a query exists. The query names the log's length, so it lapses with the Continuation, and host 0 withdraws it if it gives up.
Every reopening of a published job now waits for a majority. Limits are still verified first, and only once, so a wrong value is refused without a wait.

**Cost.** One more read from etcd for each poll of a finished host. If host 0 is killed while it waits, a repeated `launch` waits for the stall timeout before it exits 0.
Hosts that answer and then fail still leave an open job without a summary, as any failure of a majority does. The format is unchanged.

**Changed tests.** Five tests reached that last state by an extension on host 0 alone. They now use the fixture `reopen_alone`, in which the query succeeds, and assert the same.

**Tests.** `test_hosts_that_repeat_launch_join_a_reopening` and `test_resume_without_a_majority_keeps_the_summary` in `tests/end_to_end/host_resume/test_etcd_resume.py`, and a row of `tests/protocol/start/test_decision.py`.
