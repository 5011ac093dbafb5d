# A satellite executed the plans of its outage after it had recovered

**Found by** random jobs on the in-process engine. In a job that trained on the ground, `check` reported `action-during-outage`.

**Cause.** The in-process loop dropped a message for a satellite that is down only when it left the queue. The queue is drained only while the leader awaits a report.
If a plan went only to satellites that were down, it stayed queued, and was delivered after the outage. The satellite then debited and answered it. Real processes lose such a message.

**Fix.** The loop also drops the message when it is sent. The job that showed the bug now has the same model and energy on both engines.

**Test.** `tests/execution/test_in_process_loop.py`.
