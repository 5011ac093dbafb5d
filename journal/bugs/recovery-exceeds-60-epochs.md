# Obsolete checkpoints occupied a slow downlink

**Found by** 2 of 1,250 seeds of the strict orbit simulator. After 60 epochs without a fault, 7400101 had not ended, and 7400947 still had surplus copies.

**Cause.** A failed or unaffordable hop reorders a relay's queue, so a newer checkpoint can be committed first. The relay then still sent the older ones,
which the ground ignores. In 7400101 they kept the next version back for 220 s.

**Fix.** A station's acknowledgment already names the committed checkpoint. The relay drops that leader's earlier ones, unless their transmission may have begun
(`protocol/orbit/role.py`). Both seeds passed with that change and the same faults.

**Cost.** Versions can arrive sooner than before on slow downlinks. A relay learns of a commit only by delivering a parcel, so it can still send one obsolete part.

In the same run, 4400465 and 4400923 ended at the horizon without naming their budget. Both pass before 13ffb8a, and pass again since [the reason names the budget](unaffordable-probe-revokes-lease.md).

**Test.** `tests/protocol/orbit/test_checkpoints.py`.

**A seed that still exceeds the bound.** At 65738887, seed 7001009 had recovered, but had not ended by epoch 70. It is no stall: with a larger bound, the job ends after epoch 98, at 597 s.
Many of its rounds take under a second, while three checkpoints must cross a downlink of 5 Mbit/s. A bound in epochs does not fit that case. It was left unchanged.
