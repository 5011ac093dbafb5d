# A changed digit in the history was believed

**Found by** the list of [what verifies each file](../file-verification.md).

**Symptom.** With one bit inverted, `"epoch":6` was read as `"epoch":7`. The fault counts, the comparison of the gauges with their debits and the verdict of `check` all rest on such values.

**Cause.** Only the syntax of a line was verified.

| Option | Verdict |
|---|---|
| One checksum for each write | A reader that starts at an offset, or searches for a few types of event, would have to find and hash whole writes. |
| One hash for each file, at the stop | A killed host has none, and a start would read its whole past. |
| **A last member `crc` in each line** | Chosen. A line is still JSON, which earlier readers accept, and a reader verifies only the lines that it decodes. |

**Fix.** `encode_events` and `decode_event` write and verify it. Readers skip a damaged line like a partial one, and `check` reports it as `history-malformed`. A line without the member is
read as before, since format 8 has none. That hides no single error: if the key is damaged, the event is intact.

**Cost.** On the 1,141 events of 11 rounds of 16 satellites, in writes of three events:

| For each event | Before | After |
|---|---|---|
| Encoding | 0.37 µs | 1.32 µs |
| Decoding | 0.64 µs | 1.45 µs |
| Size | 206 bytes | 223 bytes |

At that rate, 600 satellites spend about 4 ms of CPU time more in a round, in total. There is no further write or sync.

**What remains.** A damaged event is lost, not repaired. It [counts as a fault](damaged-line-hides-fault.md).

**Tests.** `test_no_inverted_bit_changes_an_event` in `tests/runtime/files/test_history_writer.py`, and `test_changed_digit_fails_the_checksum_of_its_line` in `tests/checker/history/test_history_files.py`.
