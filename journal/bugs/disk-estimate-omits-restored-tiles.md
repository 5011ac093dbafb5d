# The disk estimate omitted restored tiles and client state

**Found by** the independent test of the clients. With three of eight satellites wiped, a run that was estimated at 53 MiB ended with 130 MiB. And `scaffold` on 100 satellites needed 208 MiB for 69.

**Cause.** An initial tile is stored as a reference, but a restored one whole. The estimate assumed no fault, and had no term for `task.state`.

**Fix.** It adds the tiles of each satellite that the fault schedule wipes within the horizon. A job that ends before such a wipe is therefore overestimated.
For `scaffold` and for a user's algorithm, it measures the state after one trial update, which costs a forked process for each estimate.

**Still open.** Random wipes are not estimated. Counting every satellite would refuse a reference job that needs a fraction of that disk.
The same test found skewed captures under the policy `full` at 1.24 times their estimate, for disk and for memory.

**Test.** `tests/jobs/preview/test_disk_estimate.py`.
