# A repeated hop hid the rollback of a relay's mailbox

**Found by** simulator seed 7000215. The job was killed during a hop, and the receiver's disk was corrupted. A checkpoint then
used its downlink during the 2 ms of an earlier heartbeat, and `check` reported `link-overlap`.

**Cause.** A mailbox that is older than the last debited hop restarts its parcels, unless the call repeats that hop. The exception
assumed that the mailbox lacked only that hop. Here it lacked several.

**Fix.** The exception needs every hop after the mailbox's clock to be the repeated one (`protocol/orbit/role.py`). Under a budget,
the relay then also drops the parcels that may have left.

**Failed attempt.** A trace that read the battery gauge added an effect, which reordered the seed's faults and hid the bug.

**Cost.** None without a rollback.

**Test.** `test_repeated_hop_restarts_parcels_if_the_mailbox_also_lacks_an_earlier_hop` in `tests/protocol/orbit/test_recovery.py`.
