# Tiles that verified again exceeded `storage_bytes`

**Found by** the developer of the store, while testing [a suspicion about kept segments](../store-suspicions.md). In one process and without
an archive, a satellite with room for 41 tiles could not read its 40, received 3, and then held 43. `check` passed, since it
compares only after tiles are stored.

**Cause.** The planner reserved storage only for the missing tiles that the archive can restore.

**Fix.** It reserves storage for all of them (`planning/redistribution.py`).

**Rejected.** Leaving intact tiles set aside while the storage is full would keep them missing. A refusal by the satellite alone would
make the planner repeat the transfer for ever.

**Cost.** Without an archive, a destroyed disk no longer frees storage for moves. With an archive it never did.

**Test.** `test_missing_tiles_fit_in_the_storage_when_they_verify_again` in `tests/protocol/state/test_last_copies.py`.
