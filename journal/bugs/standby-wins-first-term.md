# A standby could win the first term, and two tests failed now and then

**Found by** the full CI on an overloaded machine.

`test_leader_on_a_slow_host_is_replaced` slows host 0 and waits for its replacement. It hung when host 1 had won term 1.
Coordinator 0 had a lead of only 0.5 s. A standby now waits until term 1 exists, for at most 5 failure timeouts.
That serves every test that takes host 0 for the first leader. **Cost:** if coordinator 0 cannot reach the log at the start of a
job, a standby leads 7.5 s later. **Test:** `tests/runtime/hosts/test_election.py::test_standby_leaves_the_first_term_to_slot_0`.

`test_replacement_that_came_too_late_joins_the_resumed_job` was itself wrong. It required the verdict `incomplete`, because
a killed host loses the tail of its history. But host 0 fetches that history every 0.25 s and may have all of it, and `passed`
is then right. Its first replacement accepted both, and truncated the history afterwards. The independent test of the operator's
tools found that weaker: `resume` no longer had to exit 4, and after a run that was already incomplete the truncation proved nothing.
The test now truncates the history before `resume`, and requires exit 4 and `incomplete` from it, as the original did.
