# FedBuff

The job needed an asynchronous baseline. [The manual](../docs/guides/fedbuff.md) says what it does, and
[fedbuff-tuning.md](fedbuff-tuning.md) has the trials.

## Sources

We opened the paper's abstract, and `async_aggregators.py` of the authors' FLSim, which gives the buffer's step and the place of the staleness
weight. The search did not find the paper's full text. The weight (1 + τ)^−0.5, the default K = 10 and the shorter step of
an incomplete batch ("LR-Norm") are therefore from memory, and so is the left column of the manual's table of differences.

## Design

A FedBuff epoch is an ordinary epoch of a ground leader: one plan, hops, debits, reports and one commit. It has only direct hops
between stations and satellites, and ends when the buffer's last missing update can have arrived. So an epoch has at most one step, and every
uplink that begins after a step carries the new version.

Three things outlast an epoch:

- **An uplink** is cut into byte slices, one for each epoch. The satellite stores the prefix, and the ground stores the broadcast as a tensor file.
- **An update** on a slow downlink is cut into slices too, each of which the ground stores ([why](bugs/fedbuff-leaves-passes-unused.md)).
- **A training** is debited in full in the epoch in which it begins, like an open transfer. The satellite computes and stores the update at
  once, and the plan requests it only after the training's end. In a job with scheduled faults, the satellite also gets the clock of every
  epoch that the training overlaps, and returns the update only if it has run through all of them.

The buffer is a part of the committed state, and each of its updates is a tensor file. The checker replays the sessions from the log alone, and then compares
them with the history.

| Rejected | Why |
|---|---|
| Hops that outlast their epoch | The faults of later epochs would not cut them. |
| Several steps in one long epoch | Uplinks late in the epoch would carry an old version, which weakens the baseline. |
| A protocol of its own, without epochs | It would need its own energy accounting, fault model and checker. |
| Amendments for a lost update | The next session requests it again, which costs no more. |
| A predictor of its accuracy | It would need a fit of its own. `plan` runs the real scheduler for some hundred epochs instead, and extrapolates. |

## What went wrong

- The first version requested an update again as soon as it was ready, even if its satellite already had one in the buffer. In the built-in scenario, whose
  passes are long, nearly all were discarded: 14,000 epochs for 20 steps. A satellite now waits for the step, or for the end of its pass.
- The simulator found that shortening an epoch for one satellite's next session could drop the update that fills the buffer. The job
  then made epochs of 0.6 s without progress.
- The default buffer was first 10, or the whole fleet if that was smaller. In a fleet of nine whose tiles kept moving, an update was always discarded
  before the last one arrived, and the job took no step. The default is now a quarter of the fleet, up to 10. A large explicit buffer can still stall.
- With captures, the header of a broadcast changes in every epoch. Encoding the same weights again took half of a run's wall time, so the codec now keeps its last result.
