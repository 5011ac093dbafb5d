# `check` took a damaged line of the history for a partial one

**Found by** a tester's reading of [the checksums of the history](history-without-checksums.md), and then reproduced by inverting each bit of a line.

**Cause.** Without the quote that closes `crc`, a line is the start of a JSON value, as a killed writer leaves it. The event was skipped, and `check` reported nothing.

**Fix.** A line that has all bytes of its checksum is not partial. No cost.

**Test.** `test_line_with_an_inverted_bit_is_not_partial` in `tests/checker/test_verdicts.py`.
