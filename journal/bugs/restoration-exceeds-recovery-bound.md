# A drained relay refused every restoration

**Found by** simulator seed 401025. The ground led, and at epoch 39 a satellite still lacked 63 tiles.

**Cause.** The ground's estimate of the relay's battery was 0.1 Wh above the relay's own account, and nothing corrected it. It planned the same uplink
in each epoch, and the relay refused it. In the seed, an amendment had bounded the account by a plan that the commit then refunded. After a lease, the
last checkpoints cause the same difference: a job with one wiped disk restored none of 40 tiles by its horizon.

**Fix.** Every report states its shortfall, as under a lease. The ground subtracts that of each satellite that refused an action (`protocol/leading/epoch.py`).
On real processes, a restoration through a drained relay took 1,137 s instead of 2,078 s.

**Rejected.** Not refunding after an amendment fixes only the seed. Correcting all levels would change runs without a refusal.

**Cost.** The first plan is still refused. Of 18 small jobs, 11 were unchanged, 4 restored more tiles by their horizon, 1 as many, and 2 took 10% and 15% longer.

**Test.** `tests/protocol/orbit/test_return_to_ground.py`.
