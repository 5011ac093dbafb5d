# `check` passed a damaged model version if a satellite led

## Symptom
The independent test of the checker inverted single bits in the log's deliveries. Of 50, 39 passed, and one turned an
accuracy of 0.226 into 0.904.

## Cause
With a leader in orbit, the versions are in deliveries, which no `previous_hash` covers. Neither does it cover a fork's
last entry, and SQLite has no checksums.

## Fix
The SQLite log stores a checksum of each entry's index, term and payload. Every reader verifies it, and `check` reports
`log-malformed`. Entries from before format 4 have none.

## Cost
16 bytes and one more row for each entry.

## Test
`test_damaged_accuracy_of_a_delivery_fails` in `tests/results/test_run_readers.py`, and
`test_damage_to_any_entry_is_detected` in `tests/runs/test_lifecycle.py`.
