# An edited `comment` in a lower-case KVN file blocked `resume`

**Found by** the independent test of the clients.

**Cause.** [The fix for lower-case KVN](lower-case-kvn-refused.md) folded only the keyword that identifies the format.

**Fix** (`jobs/table_comments.py`). Comments are recognized in any letter case. A run that started before format version 7 has them in its stored hash, and keeps that rule.

**Cost.** None.

**Test.** `tests/jobs/test_fingerprint.py`.
