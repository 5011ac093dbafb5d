# Recovery without validation accuracy

## The problem

With no inter-satellite links and 16 satellites of two classes each, every ground pass brings classes that the
model has not seen lately. Their loss is far above that of a uniform guess. The rule in
[training-algorithms.md](training-algorithms.md#recovery) read that as divergence, halved the step size each time
and never restored it. The step size fell to 1e-135, and the run never stopped.

That rule also read the validation accuracy after every round. A leading satellite has none: only some checkpoints
are evaluated, later and on the ground, and its standbys must repeat each step from the sum alone.

## Options

| Option | Verdict |
|---|---|
| A floor under the old backoff | Not built. It ends the underflow, but a healthy run would stay at the floor and lose its optimizer state at each new class. |
| Send accuracies up to the leader | Not built. The step would depend on when an uplink arrives. |
| Recover only from values that are not finite | Kept for stored recipes without a tally. It misses a finite explosion and dead units. |
| Judge the loss against what the round contained | Chosen. |

## The rule

Each update ends with a tally: its samples per class, and the loss that logits of zero would have had. That is
0.4% of a `patch_cnn` update. The reference matters because logit offsets make the loss of a two-class round start
at 0.69, not 2.30.

- Rounds are judged in blocks of at least 64 samples, since a single tile can have any loss.
- A block below 0.97 of its reference is healthy, and its model becomes the one to return to.
- A block is not evidence if over 2% of it exceeds twice the recent share of its classes. Its loss becomes the
  baseline for the blocks that follow.
- Otherwise a loss without a new minimum is divergence: at once above 4 times the baseline, after 3 blocks above
  1.2 times, and after 20 blocks at chance if the loss had moved before.
- Four healthy blocks undo one halving. That wait doubles with each relapse, so a step size that is really too long
  costs a logarithmic number of recoveries. Finite losses reduce the step at most 16 times, and failed steps 4,096 times.

The thresholds 4, 1.2, 3 and 20 are those of the old rule. The others were set by reasoning and not tuned. The old
backoff after a stalled accuracy is gone: it compensated for small rounds, which
[the schedule](shampoo.md#one-recipe-for-every-round-size) now does directly.

## Result

On that scenario, seed 0, with the planner of 0.2.0: `auto` reaches the target in 3,458 s and 157 rounds, and
`kfac` by name, which has no recovery, in 3,432 s and 159 rounds. In the last tuning batch of Shampoo, 1,169 trials
of 20 to 19,200 samples a round, including cohorts that lack classes, there was no recovery.

A finite divergence goes unnoticed for as long as every block has new classes. Shampoo's and K-FAC's steps are
bounded, so that costs time and not the model.
