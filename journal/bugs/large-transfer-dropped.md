# Over 1 GiB of tiles on a link in one epoch was dropped

## Symptom
The independent test of the limits found it. Of 105,000 tiles of 12 KiB that one epoch moved over one link, about 1,100 arrived on real processes,
and all in-process. The run exited 0 with another model, and counted no fault.

## Cause
A sender queued an epoch's chunks in one handler, and wrote none before that ended. A connection fails once 1 GiB is unsent, which is meant for a peer that
has stopped. The leader took that for a failed link, and every later epoch failed alike. The ground's restorations and the downlinks had the same path.

## Options
| Option | Verdict |
|---|---|
| A larger queue, or one on disk | It only moves the limit, or doubles the writes. |
| The state machine reads a chunk when the link has room | The best bound on memory. But the order of its effects would depend on the wall clock, and the engines must agree. |
| Block in the socket's write | Two satellites that exchange tiles, or a ring of relays, would wait for each other forever. |
| Wait, but give up after a timeout without progress | A peer that trains reads nothing for long, so the result would depend on the machine's load. |
| Wait without a timeout, and keep reading | Chosen. |

## Fix
Before it queues a frame, a satellite or the coordinator waits until at most 32 MiB are unsent on that link. A waiting satellite still reads its sockets.
Its poller's callbacks therefore only queue events, and the main loop handles them.

Each way in which a peer can stop ends the wait. The launcher restarts a dead or hung peer, and an absent host is left out.
A scheduled fault lasts until a later mission time, which a waiting sender would hold up. The armed faults therefore list the satellites that are down, and nobody waits for those.

The first version listed only the paused satellites of the sender's own host, and hung on three hosts. Two attempts at a test for that passed all the same:
in both, the leader knew of the pause before it routed the tiles.

The second version assumed that a crashed peer refuses connections. But the launcher keeps its port open, so the kernel accepts them and nobody reads.
The independent test of the fix showed the hang, after which every `resume` hung too. The list is now filled wherever a satellite is killed or paused.

The same test then froze a whole host in mid-transfer. The launchers learned that a host is left out only at the next attempt, which needed the waiting sender's report.
The leader now tells them at once. A sender also stops waiting for a coordinator that has been replaced; that case has no test.

## Cost
The built-in job took 8.2 to 10.7 s before and 8.4 to 10.3 s after (three runs each, alternately, on three cores of a busy machine), with the same model.
A relay that waited for its next hop still kept what it read meanwhile in memory, until [a later fix](memory-of-tiles.md).

## Test
`tests/end_to_end/runs/test_large_transfers.py` lowers the queue's limit to 2 MiB. Without the wait, the exchange and the restoration lose tiles.
Without the other hosts' paused or crashed satellites, the test on three hosts hangs.
