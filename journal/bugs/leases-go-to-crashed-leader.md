# Every new lease went to the crashed leader

**Found by** the independent test of the core. With 1 Mbit/s ground links, one lasting crash of the leader ended the job:
10 of 10 leases went to that satellite, and the reason said "0 silent satellites".

**Cause.** A revocation for silence left no trace in the committed state, so the planner chose the same satellite. On fast
links two fallbacks hid that, but keepers and a relay that opens a Grant both need a bundle of one parcel.

**Fix.** `Lease.suspect` names the leader that answered no probe. It is a suspect until it reports again, and keepers that
are suspects are skipped. `check` starts the next commit's suspects from it, and rejects it in an entry that revokes nothing.

**Failed attempt.** The summary and `check` at first disagreed on whether that leader counts as silenced and missed, so `check`
failed such runs. The simulator writes no summary, and did not show it. `tests/checker/summary/test_revocation_summary.py` does.

**Cost.** An optional field in format 4. A healthy leader whose probe was lost misses one round.

**Tests.** `test_revoked_leader_is_a_suspect_and_gets_no_further_lease` and `test_checker_rejects_a_suspect_without_a_revocation`
in `tests/protocol/orbit/test_failed_leaders.py`.
