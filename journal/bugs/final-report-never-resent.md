# A station outage over the final report lost all undelivered rounds

## Symptom
The independent test of a leader in orbit found it. The result had 3 rounds instead of 40.

## Cause
The leader posted its final report once, and dropped its replica and model. It then ignored the ground's probes.

## Fix
The leader keeps its tenure, but begins no epoch. A probe that shows the report as overdue makes it send the report
again. It drops its state when a notice or a new lease shows that the lease has ended. If no route or limit can carry
the checkpoint, it returns the lease after the reports in flight, so that the reason is still true.

## Other options and wrong guesses
Sending again on a timer would spend energy that the ground cannot know. As the leader answers only probes, the ground
knows that the report's total is final unless it has sent a probe that the leader had not seen.

## Cost
A former leader keeps one copy of the server's state until it hears from the ground or leads again.

## Test
`test_final_report_is_sent_again_after_a_station_outage` and
`test_leader_waits_at_its_limit_and_loses_no_round_in_a_station_outage` in `tests/protocol/orbit/test_budget.py`.
