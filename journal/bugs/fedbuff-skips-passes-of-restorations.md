# FedBuff stopped restoring lost tiles

**Found by** the independent test of the modes.

**Symptom.** 100 lost tiles needed 216 s of uplink, and their owner had nine passes of 240 s. Only 26 were restored, and the job exited 4.

**Cause.** Transfers are considered at the start of an epoch, and look 30 s ahead. An epoch of sessions lasts over 300 s, so whole passes lay inside one.

**Rejected.** Epochs of at most 30 s while tiles are missing would drop every update whose downlink takes longer, and cost ten times the epochs while an owner is down.

**Fix.** An epoch of sessions ends when the ground can next reach an owner of missing tiles, directly or through relays. It still waits for the updates whose sessions begin before that.
All 100 tiles are now restored.

**Cost.** Restorations take the half of those passes that the manual allows them. Jobs without a lost tile are unchanged. A policy's moves still depend on when an epoch happens to start.

**Test.** `test_every_pass_of_an_owner_restores_its_tiles` in `tests/protocol/fedbuff/test_fedbuff.py`.
