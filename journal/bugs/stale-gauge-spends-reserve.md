# A relay spent below its reserve after a power loss and a lost disk

## Symptom
It was a documented limit, which the independent test of the known issues reproduced. A relay with 1.25 Wh to spare
debited 1.304 Wh.

## Cause
A debit was synced to the satellite's journal, but the gauges only every 0.25 s. With the journal lost too, the gauge
showed a level from before the last debits.

## Fix
`GaugeFile.write_gauge` syncs before it returns, and so before the action. It skips the sync if the gauge has not
changed. A failed sync ends the process, which counts as an unscheduled fault.

## Other options and wrong guesses
Assuming an empty battery after every disk loss needs no sync, but a satellite cannot tell an old disk from a current
one without the gauge. It was not built.

## Cost
One more `fdatasync` per debit, and no mission time. `examples/lab.toml` with 600 satellites, 100 synthetic tiles each,
`mlp` and 61 ground-led epochs ran alternately on 8 cores of a machine with a load of 60 to 85. Before: 24.2, 20.2, 19.9
and 20.0 s. After: 24.2, 23.6, 22.7 and 21.4 s. The medians differ by 3 s, or 50 ms per epoch. This job hardly computes,
so the share of 15% is an upper bound for this disk.

## Test
`tests/runtime/files/test_gauge_file.py`. The original case, a power loss on a loop device, now stops at 1.244 Wh in 4 of 4
attempts.
