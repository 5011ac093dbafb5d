# A satellite without its gauge misses captures under low income, and `check` fails (open)

**Found** by simulator seed 13044008: `capture-dropped: epoch 28: satellite 0 skips 0 and misses 1 captures without a cause`.

**Cause.** Satellite 0 lost its disk and its battery gauge. At 133.9 s, `apply_gauge` therefore set its account to the reserve of 48 Wh, while the battery held 69.8 Wh.
Its income was 0 until 136.5 s, so `list_idle_shutdowns` returned those 2.6 s, and the camera missed the capture at 135 s. The battery never came near the reserve.

The checker means to accept that ([shut-down-satellite-captures.md](shut-down-satellite-captures.md)). It assumes that the account is below the true level by at most as much as at the
previous or the next debit. But a shutdown holds the account at the reserve while the true level falls, so the difference shrinks. It was 0 at the previous debit, 21.786 Wh at the capture,
and 21.782 Wh at the next debit. The rule can thus fail if no debit lies between the loss of the gauge and the shutdown.

The first suspect was db180ffd, which changed admission under low income. The test below fails in the same way on its parent.

**Extent.** It takes a camera, a lost gauge, and a `low_income` fault that leaves less than the idle load. In the test, a satellite with 66 Wh misses 21 captures, with the ground or a satellite
as the leader. The reports count them as missed. No stored tile is lost.

**Options.** None was implemented.

| Option | Obstacle |
|---|---|
| The camera ignores the shutdowns of an assumed level | The account and the gauge need a durable flag for it. A satellite that really is at its reserve would then capture. |
| The checker accepts a miss if the true margin at any time up to the next debit is within that debit's difference | It would accept misses of a charged satellite without evidence that the gauge was lost, which is more lenient. |
| The history records the assumed level and its time, and the checker integrates the account from there | It is exact, but adds an event to the stored format. The captures are still missed. |

**Test.** `tests/known_issues/test_lost_gauge.py`, an expected failure.
