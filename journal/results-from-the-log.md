# A run's faults and results follow from its log

## Problem
The summary took its faults, missing tiles, bundle energy and reserve margin from history files, which a host can lose. Each loss had its own
repair: debits were copied to etcd, inventories were saved and restored around a reopening, and the margin had a second estimate. After host 0
was replaced, the margin could still be about 0.

## Design
A *fact* is a log entry without `previous_hash`. No hash covers it, so its position cannot change a seed's result.

| Fact | Appended by | Source |
|---|---|---|
| `Faults` | The leader, after an attempt has begun | Each launcher follows its own history, and sends new faults to every coordinator. |
| `Charge` | The time service, before a hop | The meter. |
| `Inventories` | Host 0, after the Finish | Every host's inventory, the faults that no leader logged, and the plans that silent satellites did not debit. |

The history serves as an outbox. A fault's id depends only on its events, so a launcher that restarts reads its files again and sends
everything. The leader appends what the log lacks. An older run needs no conversion for that.

## Who appends the inventories
| Option | Verdict |
|---|---|
| The leader, before the Finish | The log would still end with its Finish. But a host 0 that returns after the end could not add its own, and `resume --finish` has no leader. |
| Each host, after the Finish | The first design. Under `--finish`, the other hosts verify their stores while the log is still open, and their appends would race with host 0's deletion of the log. |
| Host 0, after the Finish | Chosen. It is the only writer, and it uses the current term, so `term_count` is unchanged. If host 0 is destroyed between its fetch and its append, the tiles are unverified, which is safe. |

An inventory names the last plan before it, and the next plan voids it. That replaced the deletion at each reopening, and `finished-inventories`.

## The reserve margin
The plans, refusals and charges in the log give a lower bound, because a silent satellite is charged plans that it never received. That was
expected to be close enough, and it was not. With 24 satellites under a leader in orbit, and random crashes, pauses, partitions and link drops:

| Faults | From the debits | From plans, refusals and charges | With the undebited plans logged |
|---|---|---|---|
| 38 | 10.931 Wh | 9.386 Wh | 10.931 Wh |
| 166 | 15.265 Wh | 14.010 Wh | 15.265 Wh |

Host 0 therefore also logs what a silent satellite did not debit. It accepts the absence of a debit as evidence only if one start of that host began
the epoch and a later one. In nine such runs the margin then equalled that from the debits, to the four decimals that were printed. A run in which every satellite
reported reads no debit for this. The margin of an unfinished run, or after a lost history, remains a lower bound.

## What stays outside the log
Each launcher still derives the boundaries from the scenario's rows, the logged plans and its `injector/checkpoint`. Logging the boundaries too was
considered and not built. Whether a coordinator's crash has already stopped a leader must be forgotten when the whole job stops, so that the
epoch is repeated with the same result. The checkpoint also describes the host's own disks, and is lost with them.

## Two smaller bugs
A host 0 that returned after the end divided the mission time before it had generated the contact rows that it had missed. `link_s` lacked their light
time (7.98 s instead of 8.09 s in the test). It now summarizes again if it had to add rows, and it covers the plans of every fork.

`status` trusted `progress.json` whenever a launcher ran, although a restarted one has only its previous start's. The file now names the
launcher that received it from a leader, by process id and start time. If that process is gone, `status` reads the log. Always reading etcd
would copy the whole log at each call.
