# A client gave up on one member's malformed head key

**Found by** the independent test of the fixes, from reading. A damaged entry was read from another member, but a damaged
term, leader or length raised `LogCorruptError` at once.

**Fix.** `get_length` and `get_leadership` try the other members too. A head that is damaged but still parses is found
only by the members' comparison. **Cost.** None.

**Test.** `tests/etcd/test_corruption.py::test_client_reads_a_malformed_head_from_another_member`.

**The fix was incomplete,** as the independent test of the operator's tools found. `append` and `acquire_term` also parse the head,
if their condition fails. Both now repeat on the next member. That is safe, since they are already repeated after a timeout.
The same test covers them.
