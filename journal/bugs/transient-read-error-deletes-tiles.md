# A read outage of 0.3 s deleted intact tiles

## Symptom
The independent test of the disks found it. A block device failed reads for 0.3 s, and no stored byte changed.
7,832 to 8,000 of 8,000 tiles were then missing for good, and `check` said only `incomplete`.

## Cause
The store treated a failed read like a release: it journalled `removed`, and unlinked a segment once it had no tile
left. The three attempts took microseconds. The trainer then sampled other tiles until none remained.

## Fix
Only `reconcile_ownership` releases tiles. One that cannot be read or verified is set aside: it leaves `held`, but stays
in the index and on the disk. Every plan reads those tiles again, and the protocol takes them back when they verify.
Nothing about them is journalled, since a restart reads every tile anyway.

## Other options, and a mistake
- Longer retries only move the limit, and block a satellite in wall-clock time.
- The first version listed the damaged tiles in the order of the read. A training sample is not sorted, so the set
  difference missed some, and the step retried forever. 160 simulator seeds passed. A real run in which a store
  wrote bad bytes hung at once.

## Cost
Damaged bytes use disk space until their tile is released or restored, and are read once per plan. They do not count
against `storage_bytes` meanwhile. Every restart finds them again, and so records `has_bad_tiles`.

## Test
`test_tiles_return_after_a_read_outage`, `test_tile_returns_when_its_checksum_matches_again` and
`test_damage_is_set_aside_whatever_the_order_of_the_ranges` in `tests/storage/test_damaged_store.py`; the simulator's
`read_outage`; and the fault check's `read_outages`.
