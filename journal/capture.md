# Tiles that are captured during a job

## Problem

Every tile existed at mission time 0, and the planner knew every label. In the field's experiments, a fleet starts empty and captures
images for a day. That needs a tile without an owner, a leader that learns labels late, and a planner that does not see the future.

## The protocol

**Ids stay as they are.** Each scheduled capture has an id, laid out by class, satellite and time. A satellite's captures of one class are
therefore one growing range, and the ownership map has no more intervals than without capture. The id also names the only satellite that can capture the tile, so two first
owners would need a wrong report, which `check` compares with the cameras' schedule.

| Option for storing a capture | Verdict |
|---|---|
| Provision references to the whole day, and hide those of the future | Free, but a wiped disk would destroy images that have not been taken, and a skipped capture needs state anyway. |
| Wake each satellite at each capture | 363,492 further events and syncs in the study, and no observer could tell the difference. |
| **Store the due captures, as records, when the next plan arrives** | Chosen. It reuses the path of received tiles, with its sync, checksums and recovery. |

Only the last was built. It costs one segment file for each plan that finds new captures. A fleet with short rounds and a long capture therefore has many small files.

**One number per satellite replaces a list of unowned ids.** A plan states how many of the satellite's captures its chain covers. The satellite keeps and
reports all later ones. That distinguishes a capture that an abandoned fork reported from a copy that was handed off, and it reveals no label.

**A job has either initial tiles or captured ones.** A manifest's image without a time is a capture at time 0. That costs one poll, and
keeps the class sums of the checker simple: the world's record has the reference of every captured tile.

**Faults.** Since a satellite stores its captures late, it must learn afterwards when it was down. The fault injector writes each satellite's faults to a
file outside its store. A wipe counts as an outage since the beginning of time, so nothing is captured again after it. A
real crash is no event of the mission, and loses nothing. After a real wipe, the captures that no commit covers are stored again.

## What the simulator found

The first 132 seeds had 6 failures, and a rerun of 200 had one. After these fixes, 600 new seeds passed.

| Failure | Cause | Fix |
|---|---|---|
| A restoration never fitted (2 seeds) | The leader did not know the newest captures, and sent tiles into the room of missing ones. | Missing tiles keep their storage against inbound moves too. |
| A copy was never released (1) | An abandoned fork had moved a capture, and its origin was then wiped. The tile has no owner in the surviving chain. | The copy stays, since it is the last. Nobody adopts it. |
| `capture-dropped` without a bug (3 and 1) | A recovery filled the store; a fork far behind asked for tiles that were handed off and deleted. | The rule counts recoveries, and covers only the ground's chain. |

## The planner

The planner is built from each satellite's total, spread evenly over the classes, and from the number of images that are due at each time. Only
`Dataset.captures` has the labels, so no caller can pass them by mistake. Each epoch builds a planner for the reported counts.
That took 10% to 29% of the study's CPU time, of which two thirds was one region map per recipe. They now share one, and the options of other stages are built on demand.

A decision uses *expected* tiles, because a satellite that has never reported would otherwise look empty, and no leader would visit it. Roll-outs add the expected captures after every step.

Two older rules failed on the study (seed 1), both because a job with a fixed duration plans for an accuracy of 1. The predicted rounds then exceed 10^8, and grow with
the fifth power of the lack of tiles.

| Rule | What happened | Change | Effect by itself |
|---|---|---|---|
| A leader's stock is rated as if the model were far below what its tiles support. | The job's progress stays near 0, so the stock kept that discount for ever. At 14,209 s it looked 5 times better than the ground. The accuracy fell from 0.79 to 0.62. | No discount with a fixed duration. | The stock looks 10^4 times worse, and the ground leads all day. 0.81 after 6 h. |
| A round is skipped if all tiles together would be much better. | From 49,000 s on, the fleet's tiles looked sufficient, and 6 rounds ran in the last ten hours. | With a fixed duration, a round with every class is never skipped. | 332 rounds instead of 258, and a test accuracy of 0.879 instead of 0.869. |

The small study under faults found a bug of this design. Rare classes widen a round's updates, so an epoch's planner used more bits than the
job's own, which planned the amendments. `check` reported their hops as undercharged. Both now use the planner of the reported counts.

## Not built

- A forecast knows no label, so it assumes balanced classes. A prior from `data.skew` with another seed would predict moves, but not those of the run.
- Captures that are due during a transfer without a plan are stored only at the next plan, so those tiles take their room first.
- No leader in orbit travels in order to learn labels. It polls only the satellites that it meets.
