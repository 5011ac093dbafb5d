# The deterministic simulator

## Problem

A run on real processes takes seconds, meets a few interleavings, and cannot lose an unsynced write.
The promises need many more schedules than that, and a failure must be repeatable.

## Design

The production state machines, executor, tile store, planner and trainer run on an in-memory network
and disk. The checker then examines the history, and a monitor bounds the recovery time.

The planner is the real one, although it is the largest cost: in a profile of 12 seeds it took 37%
of the time, the satellites 36% and the checker with the coverage counts 5%. A stub would have been
cheaper and would have missed three of the five defects below. A seed costs 0.23 to 0.9 s of CPU
time.

## Defects found

| Defect | Found by | Before | After |
| --- | --- | --- | --- |
| Restorations used only surplus energy, which is 0 on every satellite of a long job | Recovery bound | 28 of 96 seeds failed | No connected job failed in 120 seeds |
| A wiped, energy-poor satellite stayed inside its relay reserve and never got a tile | Recovery bound, seed 212 | 1 of 600 seeds | 0 of those 600 |
| Restoration in an energy-poor fleet took more than 30 epochs | Recovery bound | 4 of 10,000 seeds | See below |
| A failed sync left a hole in the journal that hid all later records after a power loss | Store test with an error at each operation | 6 tests failed | 0 |
| A killed launcher's leader committed an epoch in which every satellite had failed | Real processes: resume gave another model | 15 of 36 kills | 0 of 36 |

The checker reported no violation on any seed of the unpatched code.

### Slow restoration

Two causes: the relay next to the ground had no budget inside its relay reserve, or the wiped
satellite spent its whole income on relaying models. Any planner change sends a seed down another
path, so passing the four known seeds proves nothing. Each option ran on the 3,332 energy-poor seeds
below 20,000:

| Option | Failed seeds | Seeds longer than 30 epochs | Epochs in total |
| --- | --- | --- | --- |
| Before | 7 | 23 | 40,669 |
| A: every satellite may take the minimum restoration budget from its relay reserve | 2 | 16 | 39,639 |
| B: a depleted satellite that misses tiles does not relay | 2 | 17 | 40,177 |
| A and B (kept) | 0 | 6 | 39,254 |

The longest seed now has 33 epochs and the bound is reached at 39, so a rarer case may still exceed
it. The bound was not raised.

### Open: avoided links disconnect the fleet

With A and B, at commit abc458c, 9,999 of seeds 0-9999 pass. In seed 7921, 11 links are marked as
failed when the faults end. The planner finds no round without them and idles from 64 s to 186 s of
mission time, in 29 epochs, although every link works. The restoration then starts too late. Trying
the avoided links when nothing else gives a round fixed it: at commit d4c2282 all 10,000 pass.

### Failed sync

After a failed `fdatasync`, Linux keeps the data readable and does not write it again. The first disk
model had no failing sync, and the journal cut off only the frame that had failed, at the next
append. It now truncates to the last synced size at once.

With the old journal, seeds 0-599 all pass although they include failing syncs: the loss needs an
unsynced removal or a restart, a failed sync, a later receipt and a power loss on one satellite. The
store test that injects one error at each operation in turn finds it in under a second. Random
schedules do not replace enumeration for a component that is small enough to enumerate.

### Killed launcher

The kernel closes a dying process's sockets before it sends the parent-death signal. The leader saw
its launcher's socket close, declared all satellites down and committed. That broke no promise, but
cost several epochs and changed the model. The simulator has no launcher, so only the real-process
test could find it.

## A wrong guess and two compromises

- **The first recovery bound was 30 epochs, whatever the contacts.** With the sparse jobs, 4 of 120
  seeds failed it. In all four, the silent satellites had contacts only with each other or with an
  isolated neighbour: in seed 10, the next usable one began 230 s after the bound, and rounds last
  11 s. The bound now counts, per satellite, the epochs in which the contact plan has a path from the
  ground. That is every epoch in a connected mesh.
- **Refusals need a wrong plan.** The planner never plans what a satellite
  cannot afford, so the simulator overstates the levels that the planner sees in some epochs.
- **Corruption at a random time** does not fit the checker, which attributes losses to a disk fault
  only until the next `Recovered` event. The bit is flipped in the read that finds it instead.
  Corruption that stays latent while the tile changes hands is therefore not simulated.

## Seeded bugs

All 14 variants of the 11 bugs are reported with the expected code within the first 6 seeds, 10 of
them by seed 0. Only the doubled contribution and the closed link needed a production guard disabled
besides the bug itself.

## 10,000 new seeds on the rewritten protocol

Ten ranges of 1,000 seeds, from `(k mod 3) x 1,000,000 + 20,000 + 1,000 k`. Four failed, after some
thousands of earlier seeds had passed:

| Seed | Symptom | Cause | Fix |
|---|---|---|---|
| 26793 | Two terms executed one plan (P4) | A leader paused between acquiring its term and reading the log, and took its successor's plan for its own open one. The launchers had not yet heard of the successor's attempt. | Replay stops at an entry of a later term. |
| 2025836, 2028378 | An unexplained loss report | The recovery of a replaced disk hit an I/O error. The store correctly held nothing, but recorded no event. | It records the empty recovery, and that the damage is still unexamined. |
| 2022149, after the other fixes changed its course | Receipted tiles lost in a power loss (P1) | A sync failed on a disk that had just been emptied. The journal was cut to its old length, which kept the unwritten frame, and later records followed it. | A failed write on a replaced disk empties the journal. |
| 20265 | No recovery in 30 epochs | In a fleet at its energy floor, moves left restorations one tile an epoch. | Restorations first get 4% of an epoch's link time. A tenth cost the moves more than a routing test allows. |
