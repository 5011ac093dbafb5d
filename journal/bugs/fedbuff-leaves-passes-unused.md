# FedBuff left working passes unused

**Found by** the independent test of the modes.

| Case | Before | After |
|---|---|---|
| Two satellites in contact for 600 s, with downlinks of 100 and 25 Mbit/s | 69 and 0 updates | 69 and 39 |
| The station whose contacts open 10 s earlier has crashed | 0 steps | 8 (10 if the other one crashes) |
| All links run at 1/20 of their rate | 0 steps | 9 |
| All links run at 1/10, so that an update takes 442 s | 0 steps after the fault | 11 |

## Causes

1. An update had to fit into one epoch, and the other satellites or the nominal rate decided how long that was. What did not fit was dropped, in every epoch.
   The same rule starved a satellite whose plan took longer than the others' epochs, and all but the nearest satellite if the ground's step was the bottleneck.
2. A session took the pair of contacts that opened first, and knew neither failed links nor the stations' measurements.

## Options for the first cause

| Option | Verdict |
|---|---|
| Extend the epoch until every update that has begun has arrived | Not built. One update of 442 s would stop all other satellites for that long, which is synchronous training. |
| Admit a slow update once it has waited as long as it takes | Not built. The others would still lose half of the time. |
| **Cut updates into slices, like the uplinks** | Chosen. The fast satellite keeps all of its 69 updates. |

Every session that is due at the start of an epoch now makes progress in it: the epoch lasts at least for its control data and one smallest slice.
A slice lasts as long as that control data and as one step. An update that is no longer than that is sent whole, so fleets with fast downlinks never slice.

## Options for the second cause

Calling `get_leader_links`, as the synchronous planner does, is not enough (from reading it). Its rates and failed links expire after 120 s, and passes are further apart.
Each pass would begin with a failed session, which costs that pass's training.

`ExchangeState.link_factors` keeps each measurement until the next one. A link that has failed, or that may be slow and has not been measured in this contact, first gets a poll.
A satellite takes the route that can start first, then the one that failed least recently or never, then the fastest. An epoch ends when a faster route opens for a session that is under way.

## Failures of this fix

The independent test of the fixes added a station of 200 kbit/s between the passes of one of 1 Gbit/s. Each slow pass then carried a slice of an update whose rest waited for the fast pass anyway:
54.7 Wh and 7 steps instead of 1.1 Wh and 14, and no step under a budget of 20 Wh. A tensor now waits if a pass that is at least four times as fast can carry all of its rest before the slower ones have.
That also applies to uplinks, and only to contact tables, since computed stations have one rate. A station that has failed does not count.

With separate contacts for the two directions, no poll can measure a link before it closes. After any slowdown, such a job only polled. These routes now use their stations' last measurements without a poll.

Control data cannot be sliced, so one satellite at 9,600 bit/s stretched every epoch, and the others took 21 steps instead of 46. If its control data outlasts a step,
a session now extends an epoch only after it has waited ten times as long.

## Cost

- One synced tensor file for each slice. The log has two new fields with defaults, `Exchange.update_slices` and `ExchangeOutcome.slice_files`. The link factors follow from the log by replay.
- While a station is down, its contact costs a failed poll if no other one is open.
- The first failure of a link still costs that pass's training, because the ground cannot know whether it has begun.
- The study has equal, fast downlinks, and hardly changes: `plan` predicts 18,660 updates for FedBuff instead of 18,661, and 14,949 asynchronous ones instead of 14,952.

## Tests

`tests/protocol/fedbuff/test_passes.py`. `check` follows the slices of each update, and the last test there shows that it finds one that no message carried.
`test_update_needs_its_message_in_an_epoch_without_a_broadcast` had found its epoch by chance. It now causes one with a lost report.
