# Tracking

Users want each model version in their own tracker. [The manual](../docs/guides/python.md) describes the events.

| Option | Verdict |
|---|---|
| A callback inside the coordinator | It would run user code in the leader, on any host, and a crash between the commit and the call would lose or repeat an event. |
| A file of events that the leader appends to | It is a second store of results, with the same gap. |
| Read the commit log | Chosen. Both engines and every restart give the same events, and a run without a tracker pays nothing. |

The price is that a live reader summarizes the whole log each time. It therefore idles for four times the duration of its last reading.

`last_event.json` is written after each callback returns. A tracker and a file cannot be updated atomically, so a kill inside the callback
repeats that one event. We preferred that to losing it.

TensorBoard is the example, because its writer needs no server, and it adds only five packages to the development lock.
