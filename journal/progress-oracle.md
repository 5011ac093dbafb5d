# An oracle for progress in mission time

## The problem
The simulators passed thousands of seeds while one crash could stall a fleet for hours. There were three reasons.

- Recovery was bounded in epochs or by the horizon. One epoch can last an orbit, and a stalled lease has none.
- Every fault ended within a minute or two, and before the bound applied.
- Nearly every job was one connected mesh with several permanent passes.

## The bound
A *cycle* is the least time in which one satellite can receive the model, train for a round and return it. `simulation/training_cycles.py` computes consecutive cycles by store-and-forward on the contact plan.
It uses the nominal `model_bytes`, the longest computation of any plan, the satellite's battery and the faults that are in force. It uses no route of the planner and no timeout of the protocol.

`simulation/progress.py` replays the log after the run. It cuts the mission at each version and at each start and end of a fault, and fails a seed if 15 cycles fit into one of the pieces. Lasting faults therefore need no special case.

| Mode | Difference |
|---|---|
| A leader in orbit | The clock stops until the newest leader of each live fork could first reach a station, since the ground cannot miss it earlier. A holder that has not begun gets no such credit. |
| FedBuff | Only ground links count, and an update waits for the end of its pass unless `same_pass_return` is set. A version waits for `buffer_size` satellites. Each satellite's updates have the same bound. |
| Training on the ground | A cycle downlinks the tiles of one round. |

| Option | Why not |
|---|---|
| A monitor inside each simulator | There were four, each with its own idea of the faults' end. A function of the log also applies to the logs of real runs. |
| A bound in seconds | A cycle takes 6 s in one job and 3,000 s in another. |
| The quantized sizes instead of `model_bytes` | The bound would be up to four times tighter on slow links, but would depend on the recipe that the planner chose. |
| 20 cycles, the first guess | Of 2,144 seeds, 2,099 stayed below 5, 36 had 5 to 9, 5 had 10 to 14, and 4 had more. Each of those 4 had a cause in the product. |

The oracle replaces the count of epochs without a version. The older conditions remain for silent satellites, missing tiles, surplus copies and the end of a job.
It examines no seed with endless bursts, and no interval with a fault of a disk, a processor, the income or the coordinator. The seeds from 8,000,000 train nothing.

The seeds from 15,000,000 generate contact tables: one to three groups, permanent, late or periodic passes, short rendezvous, and up to three faults, of which 40% never end. The production planner makes every choice.

## Does it catch the known stalls?
These are the cycles in the longest gap, on the scripts' own scenarios unless the row says otherwise.

| Stall | Commit with the bug | Cycles | Seeded in `tests/simulation/test_progress.py` |
|---|---|---|---|
| A refused probe blocks the rescue | c596d0f1 | over 100 | Yes |
| The ground watches a former leader | c596d0f1 | 34 | Yes |
| An abandoned fork delays the rescue | 1e7ce313 | 33 | No. No small mutation reproduced it. |
| A handover waits for a crashed successor, with a horizon of 3,500 s | c596d0f1 | 23 | No, likewise |
| A rescuer returns its lease to a distant group | c596d0f1 | 29 | Yes |
| An isolated relay takes every lease | 1e7ce313 | **3: missed** | Yes, with rounds of 16 s |
| FedBuff starves a slower downlink, in a like job of 1,100 s | 8001d900 | 16 | Yes |
| FedBuff retries a dead station, in 17,000 s | 8001d900 | 16 | Yes |
| FedBuff ignores a station's rate, in 17,000 s | 8001d900 | 16 | No |
| FedBuff stalls after the links slow down, in 50,000 s | 8001d900 | 15 | No |

The isolated relay makes versions on its own, so only its pauses count. The oracle says nothing about the worth of a version.
FedBuff's scripts end after fewer than 15 cycles (13 and 5 for the first two), so they needed the longer horizons.

## Wrong guesses
- **FedBuff's step.** The first version expected a step whenever one satellite had cycles. A step needs updates of `buffer_size` different satellites, and rightly waits for a distant one. A failed satellite counts only if too few others remain.
- **The ground as a trainer.** It owns tiles long before it has enough, and waits for more instead of overfitting. It counts only once the satellites have none.
- **A live leader's detour.** If its gateway has failed, a healthy leader may deliver only at a later rendezvous. That wait follows from the contact plan as much as a planned one.
- **`slow_link` on `all`** names the coordinator too. It was taken for an outage of the ground, which exempted two of FedBuff's stalls.
- **The generated jobs first had 40 tiles a satellite and a target of 0.8.** The predictor then expects a small group's rounds to do harm, so its leader pauses for a quarter of the mission time, or the ground waits for a larger group.
  That gave gaps of 17 to 45 cycles. The jobs now have 400 tiles and a target of 0.6, so that every group's rounds are useful. The pauses remain in the product.

## What it found
| Stall | State |
|---|---|
| [No rescuer after a returned lease](bugs/probing-outlasts-lease.md), for good | Fixed |
| [A rescue waits for a distant pass](bugs/rescuer-waits-for-distant-pass.md) | Fixed |
| [No round while the ground probes](bugs/ground-idles-while-probing.md) | Fixed |
| [One refusal blocks a gateway for 300 s](bugs/refusal-outlasts-completed-hop.md) | Fixed |
| Only former suspects can be reached, so no rescuer is found, for good (seed 15000374) | Fixed with the lease's other stalls |
| An epoch that only probes the owners of lost tiles lasts as long as their restoration (14542030) | Fixed with the restoration |
| A long round goes around new suspects without probing them (1043011) | Fixed in the planner |
| The timeouts of a rescue are shares of the mission time (15000486) | Open, in `tests/known_issues/test_stalls.py` |
| The first lease waits for a larger group | Open, likewise |

**The heartbeat, the probe and the probation together take about a third of the mission time so far.** No bound in cycles can hold for them late in a job. The generated faults begin in the first 900 s, where they mostly fit.

## New seeds
The run at f8cdef9a had the offsets 43,000 to 43,312 of all 16 ranges, and took 4.1 hours of one core. **4,987 of the 5,008 seeds passed.** Of the 21 others, 15 pass at 0c9de45b.
Every change reorders a seed's events, so that alone proves no fix.

| Seeds | Failure | At 0c9de45b |
|---|---|---|
| 12043001, 12043153, 4043128, 7043307 | `check` reports an action during an outage. | Pass |
| 1043011, 2043035, 43079 | A round of minutes goes around new suspects. | Pass, after two fixes of the planner |
| 13543079 | The oracle omitted a satellite whose tiles returned during the interval. | Passes, after its fix |
| 43175, 6043067, 6043100, 6043204, 7043216, 9043297, 13543294 | 16 to 45 cycles. No cause was established. | Pass |
| 15043162, 15043244 | A late rescue's probe and probation take 25 and 15 cycles. | Fail: the known issue |
| 15043286 | A rescuer's Grant is refused, and then waits on a relay for a contact 2,200 s later. The ground waits with it for 37 cycles. | Fails |
| 6043236 | A round of 442 s goes around three suspects. | Fails |
| 14543062 | The ground trains nothing during an epoch of 83 s that restores tiles. | Fails |
| 7043063 | Surplus copies outlast the older bound of 60 epochs, behind a backlog of checkpoints. | Fails |

An earlier seed, 7042051, also exceeds that bound of 60 epochs. All three of its gateways lack the energy for a checkpoint's fragments, so the oracle accepts it. That bound was left as it is.

A second run, at b7d62bc7, had the offsets 44,000 to 44,312. **5,001 of its 5,008 seeds passed.**

| Seeds | Failure |
|---|---|
| 13044008 | [A lost gauge stops the camera](bugs/lost-gauge-stops-the-camera.md). |
| 5044048 | [The simulator trained under a later gate](bugs/simulator-trains-under-a-later-gate.md), which is fixed. |
| 14544118, 15044134, 5044202, 2044213 | 20 to 35 cycles without a version. Not traced. |
| 7044075 | The older bound of 60 epochs. Not traced. |
