# One account for a run's numbers

## Problem
The report of a faulty run contradicted itself. The run was the variant `fast` with 60 satellites, 1,000 tiles each, `floor:100`,
seed 320, and a crash of the leader, a partition, a wiped disk and a pause.

| Quantity | The report said | Cause |
|---|---|---|
| Lost tiles | 1,083 lost, 1,031 missing, none restored | No number counted the 52 that returned from former owners. |
| Recovery | 12.4 s in the headline, 0 in every row of `round-time` | The summary counted failed epochs and outages. The table counted only time after a round's deadline. |
| Mission time | `round-time` lacked 17.7 s | Its rows covered the epochs, but not the time between and after them. |
| The crash's cost | No abandoned round, no energy | Forks were never tied to faults. |
| Epoch numbers | The map's epoch 22 was the tables' epoch 26. | The map counted commits. The log skips the numbers of other forks. |
| `rounds` | 100 rows for 129 rounds | It was the table of versions. |
| Contributors | More than were eligible | `Schedule.eligible` omits unconfirmed satellites, which train all the same. |

The summary and the report each replayed the log with definitions of their own. The summary's `store_and_forward_s` was the
remainder of the other parts, so their sum could not reveal an error.

## Design
`runs/account` replays the committed chain once. The summary, `rounds.csv`, the API's tables and the report read its results.

- **Time** is a list of consecutive periods: one from each commit to the next, and one until the last delivery. Each is split by
  cause and by phase, and both splits take recovery and store-and-forward from the same variables. No part is a remainder of the total.
- **Tiles** follow from the ownership before and after each step of a commit: losses, handoffs, returns. The missing tiles come
  from the final inventories, so lost = returned + restored + missing compares two sources.
- **Energy** has seven parts, and `energy_wh` is their sum. The checker recomputes that total with its own code.

For the run above, every earlier key of the summary kept its value up to rounding. The same held for a run with those faults that the
ground led with an archive.

That second run had 70 returned tiles although it had an archive. I had expected returns only from former owners. A source can also
lose a tile that is already on its way, and the handoff then ends the loss. Such a tile counts as returned to its source and then sent.

## Dividing costs among faults
The first rule shared all costs of an epoch equally among the faults whose targets could not train yet. Without an archive, a wiped
satellite stays empty, so its fault got a share of every later outage of the leader. Now a cost goes to the first non-empty set of these:

| Cost | Candidates, in order |
|---|---|
| Recovery, failed rounds, forks | Faults that hit the leader in this or the previous epoch; active faults; faults whose targets have not recovered |
| A missed update | Faults that hit this satellite; active faults; faults whose targets have not recovered |
| A lost tile | Disk faults of this satellite that it has not recovered from; any earlier disk fault of it |

The rest goes to a row `unattributed`, so the columns still add up after a failure of a real machine.

| Missed updates | Crash | Partition | Wiped disk | Pause |
|---|---|---|---|---|
| Equal shares | 261 | 110 | 18 | 56 |
| By target first | 247 | 138 | 4 | 56 |

A fork counts for the epoch in which it left the committed chain, not for the time in which it ran. A deposed leader can return and
lead its dead fork during a later, unrelated fault. The crash above now has its 4 abandoned rounds and 121 Wh.

This is attribution, not a counterfactual. It cannot say whether missed updates made further rounds necessary.

## Options that I did not take
- **One row per round in the run's `rounds.csv`.** Programs that read its accuracies would get empty cells whenever a satellite
  leads. The file keeps one row per version. The report exports it as `versions`, and its `rounds` has every round.
- **Showing the stored summary.** Summaries of formats 1 and 3 have other definitions: in four of the 26 stored logs, up to six keys
  differ. The tables could not add up to those, so the report uses the account and names the keys.
- **A row with the total in each table.** A program that sums the column would get twice the total.

## Measured and predicted seconds
My first sentence under that table named the cause with the largest difference. With 600 satellites it blamed arithmetic for 170 s,
although a round's arithmetic took 14.42 s against a predicted 14.46 s: the run had 96 rounds instead of 84. The sentence now states the
effect of the round count first, and then compares the causes at an equal count.

## What a browser showed with 600 satellites
The run was `water_only` with a twentieth of its tiles. It moved 35,211 of them.

| Seen | Change |
|---|---|
| Class coverage fell after the move, from about 16% to 11%. The figure required 10 tiles of a class, and most satellites had received fewer. | It counts any tile, and shows about 22% before and 100% after. |
| The map drew 200 flows beside "0 tiles moved so far". | It adds the handoffs at the end of the epoch, here 32,761. |
| The ten busiest links were all downlinks, under a legend with "Tiles". | Five links between satellites, and five ground links |
| "Training 83%" under "Arithmetic 93%" | The legend and the caption say that the server's step is drawn with the collection. |
| "Undelivered" rounds in the report were "surplus" rounds in the summary. | One term |

## Tests
`tests/report/test_account.py` tests the identities on the exported tables of two runs with moves, wiped disks, a partition and
crashes, led from orbit and from the ground. With the previous code, its `round-time` summed to 181 s of 220 s in orbit, and had 15.7 s of
57.1 s of recovery on the ground. `check` also verifies the three sums in every new summary.

The identities also held on all 26 logs of the stored fixtures, and on 20 runs with 0.8 random faults per epoch, 6 of them also after an
extension.
