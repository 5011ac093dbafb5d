# `check` passes the old history of simulator seed 3000195: no bug

## Suspicion
A review of the [lease simulation](../lease-simulation.md) noted that the checker now accepts a history that it once
rejected. A leader lost its commit, closed the plan again without reports, and kept its transfers open without a
Succession.

## Finding
That history breaks no promise. The first commit is on an abandoned fork, so on the committed chain the source still
owns the tiles. The transfer's plan is in that chain, and the later handoff needs the same evidence as any other: the
planned shipment, every hop, a synced store and a receipt. The earlier rejection was a false alarm, with the same cause
as that of seed 3405431. The Succession is a rule of the protocol that P1 does not depend on, and a checker that
demanded it would reject the valid history of 3405431 again.

## Test
`tests/protocol/orbit/test_rewound_transfers.py` recreates the old behaviour. Tiles of the open transfer are handed off
after the second commit, and `check` passes. Without their receipt, it reports `missing-receipt`.
