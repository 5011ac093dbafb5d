# A stale inventory hid 300 destroyed tiles

## Symptom
The independent test of recovery zeroed a segment on host 2 of a finished job, and extended the job. The summary had no missing
tile, and `check` passed. The independent test of several hosts saw an old inventory spliced with the tail of the new one
(`resume_keeps_stale_inventory`).

## Cause
A host deleted its old inventory only if it found the log in etcd, which is empty until host 0 has restored it. Host 0 fetched
that file as if it were append-only, by its size.

## Fix
Each host deletes its own inventory whenever it starts its satellites, so it can serve only one of the present execution. Host 0
deletes all copies before it reopens the log. It also discards its copy at the first reply on each new connection, since the peer
may have restarted.

## What failed or is left
Deleting all inventories at each start of host 0 was rejected: after a kill between the job's end and the summary, the other hosts
are gone, and their inventories are still right. A term in the inventory was rejected because a host that joins after the last
plan knows none. An inventory that an operator copies by hand is trusted.

## Cost
An inventory is fetched again after a reconnection.

## Test
`test_extension_replaces_each_inventory_and_every_host_exits_0` in `tests/end_to_end/host_faults/test_host_restarts.py`.
