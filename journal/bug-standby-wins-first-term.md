# A standby could win the first term, and two tests failed now and then

**Found by** the full CI on an overloaded machine.

`test_leader_on_a_slow_host_is_replaced` slows host 0 and waits for its replacement. It hung when host 1 had won term 1.
Coordinator 0 had a lead of only 0.5 s. A standby now waits until term 1 exists, for at most 5 failure timeouts.
That serves every test that takes host 0 for the first leader. **Cost:** if coordinator 0 cannot reach the log at the start of a
job, a standby leads 7.5 s later. **Test:** `tests/runtime/test_election.py::test_standby_leaves_the_first_term_to_slot_0`.

`test_replacement_that_came_too_late_joins_the_resumed_job` was itself wrong. It required the verdict `incomplete`, because
a killed host loses the tail of its history. But host 0 fetches that history every 0.25 s and may have all of it, and `passed`
is then right. The test now accepts both, without violations, and then truncates the history itself and requires `incomplete`.
