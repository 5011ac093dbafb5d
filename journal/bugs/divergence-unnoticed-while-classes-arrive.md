# A finite divergence went unnoticed while classes arrived

## Symptom
The [design of recovery](../divergence-recovery.md) named this limit. In trials on EuroSAT where each round has one satellite
with two other classes, `local_kfac` reached a loss of 44 to 180 without a recovery.

## Cause
A block with new classes was never evidence of divergence.

## Fix
Twenty such blocks without a healthy one are divergence. Blocks of one class do not count, nor do those of a flat start.
In 150 rounds, the longest such streak was 2 to 12 in ten trials of `shampoo`, `kfac` and `local_soap`, and 25 to 110 in four of
`local_kfac`. The accuracies of these four went from 0.27, 0.20, 0.15 and 0.19 to 0.27, 0.31, 0.17 and 0.18, so the gain is
small. The five healthy trials that were repeated had no recovery.

## Other options
A bound on the loss does not work: a healthy model can be confidently wrong about a new class, and dead units give the
loss of chance.

## Cost
One scalar in the server's state while the count is not 0. If a run of 0.3.0 lost its newest state file at such a round,
the recomputed state differs and `resume` exits 2. A model that stays at chance from the first round is still taken for
a slow start, as without new classes; `kfac` with 30 times its step size did that.

## Test
`test_divergence_is_detected_while_every_round_has_new_classes` in `tests/training/test_recovery.py`.
