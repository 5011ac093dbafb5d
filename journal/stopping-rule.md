# When a run stops

## Problem
Three faults of one kind: a run with an unreachable target trained for 6,512 rounds although its best
was the 130th; a round that began before the horizon was reported from after it; and a run exited 0,
and passed its check, with most of its lost tiles not restored.

## Plateaus
Stopping a slow baseline too early would flatter every comparison, so the rule was chosen on the
accuracy that it gives up. The curves are link-free runs on EuroSAT: 16 satellites, `shards`, no moves,
2,000 rounds (3,000 for fedavgm). A cell is the stopping round, and in brackets how much higher a target
the whole curve reaches. A dash means that the rule never stopped. All rules start at round 200.

| Curve | No best for 100 rounds | No best in the second half | Trend of the accuracy | Trend and loss |
|---|---|---|---|---|
| fedavgm, three seeds | 1,112 to 1,970 (0.021 to 0.045) | - | - | - |
| fedavg, rate 0.1 | 1,480 (0.012) | - | - | - |
| fedavg, rate 0.05 | 835 (0.076) | - | - | - |
| fedavg, rate 0.003 | 200 (0.168) | 200 (0.168) | 200 (0.168) | - |
| fedavg, rate 1e-4 | 1,112 (0) | - | - | - |
| fedavg, rate 1e-5 | 200 (0.010) | 200 (0.010) | 200 (0.010) | 200 (0.010) |
| fedadam | 570 (0) | 919 (0) | 1,970 (0) | 1,970 (0) |
| soap | 690 (0.011) | - | - | - |
| `mlp` | 322 (0.026) | 1,791 (0.001) | - | - |
| fedavgm, rate 5 | 200 (0) | 200 (0) | 200 (0) | 200 (0) |

The trend test compares the second half of the rounds with the quarter before it, and stops if the
gain plus two standard errors is at most 0.005. A noisy curve therefore runs longer by itself.

The wrong guess was that accuracy suffices. At a rate of 0.003 it stayed at 0.15 for 400 rounds while
the loss fell. A falling loss alone cannot veto the stop, because an overfitting model's loss falls
too; it counts only until it has halved from its first value. The remaining false stop is a rate of 1e-5,
whose loss does not fall measurably in 200 rounds and whose accuracy is 0.12 after 2,000.

A first form counted the loss while exp(-loss) was below the accuracy. It gave the same table, but on the
built-in scenario with a target of 0.999 it stopped after 2,167 rounds and 209 s. The present form stops
after 322 rounds and 31 s. A noisy plateau is still found late, as fedadam's is.

## The horizon
Cutting the results at the horizon is enough for right numbers, and is needed anyway for a commit that
an amendment or an outage delays. The leader also does not start an epoch that would end later, so that
the log and the summary normally agree.

## Restoration
Raising the restorations' share during training would change the time to target, so they get epochs of
their own after it, with all link time and 90% of each battery's margin. With 12 of 60 satellites wiped,
the target came at 230 s and the last of 239,953 tiles 6,044 s later, for 3,161 Wh against 240 Wh of
training; the run took 61 s of wall-clock time on a loaded machine.

- A satellite can lose its disk after its last report, so a run that had any fault first polls all of
  them, for at most `training.max_contact_wait_s`. A fault-free run pays nothing.
- Random faults stop at the target. New losses in every epoch would never let the run finish.

## Reopening a finished log
A counter in `run.json` that tells the leader to ignore an old `finish` entry was rejected on paper: a
host that missed the end has another count, and would stop everybody. A `continuation` entry in the log
needs no agreement outside it. `resume` appends it, or an early `finish`, as the leader of a term of its own.

## A full disk
Filling a 400 MB file system under a running job showed that a nearly full disk was worse than a full
one. In 2 of 8 tries the model changed, and one of those exited 0 and then failed its check. Satellites
refused tiles as they do under a scheduled fault, and a short write could drop history events in silence.
Both now stop the run. In 8 of 8 further tries, `resume` then gave the same model.

## No plateau before the data has had its turn

Without inter-satellite links, one satellite with 100 tiles ran 200 rounds during its first ground pass. The run
"plateaued" after 6% of an orbit. The rule asked whether the data was intact, but not whether it had been in reach.

A plateau now needs 80% of every class on satellites that have been eligible, and that share must not have grown by
5% during the second half of the versions. Eligibility counts, not training, because the planner may leave
satellites out for good. The 80% is waived after a day, when every orbit has passed every station that it can.
Waiting one orbit was the alternative, but a plane can stay out of a station's reach for many orbits. The cost is
that a hopeless job on a partly unreachable fleet runs for a mission day. The case above now reaches its target, in
948 s and 1,218 rounds.

A version may span many rounds, so the test needs 200 rounds and 20 versions. A round that lacks a class used to
restart the window, which would never end a job of small cohorts. Now each class must have been sampled in the
second half.
