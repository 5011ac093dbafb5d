# With nearly full stores, one seed gave different models

## Symptom
The independent test of the core protocol found it. With `data.storage_bytes` 10% above the initial tiles and two scheduled crashes of the
leading satellite, six runs gave six models.

## Cause
A takeover closes the open transfers, but their receivers keep the tiles until the ground has decided. The planner does not know these copies,
so its plan overfilled the store, which refused whichever stream came last in wall-clock time.

## Fix
When an epoch begins, `TileInbox.allocate_storage` gives each inbound stream a quota, from the plan and the store alone. The transfer buffer
records which tiles the epoch has added, so a rewound epoch computes the same quotas.

Counting the copies in the planner would not be enough, since no leader knows those of other forks.

## Cost
A quota is an upper bound, so an overfull store may refuse a tile for which another stream then leaves room. It is sent again.

## Test
`test_order_of_arrival_and_a_repetition_change_no_receipt` in `tests/protocol/satellite/test_storage_limits.py`.
