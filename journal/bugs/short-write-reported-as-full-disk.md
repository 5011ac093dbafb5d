# A short write of the history was reported as a full disk

- **Found by:** the independent review of the code at the start of the round.
- **Symptom:** under a quota or a file size limit, the error said "No space left on device".
- **Cause:** `HistoryWriter.flush` raised ENOSPC for any short write.
- **Fix:** it writes again from the start of the cut line, so the kernel completes the events or names the cause.
  Writing only the remaining bytes would let another process's line land inside this one.
  That loop first had no exit if a write took no byte, and `test_short_write_raises` hung in it. Such a write now raises.
- **Cost:** none.
- **Test:** `tests/runtime/files/test_history_writer.py`.
