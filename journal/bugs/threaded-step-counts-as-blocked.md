# A satellite that computed in threads was restarted as blocked

**Found by** a run of ResNet-18 on 600 processes on a busy machine. The leader and its standbys were restarted five times because they "were blocked for 3.0 s".
A grid discards a run with such faults.

**Cause.** The server's step of a large model runs in a thread pool, while the main thread sleeps. The watchdog read only the main thread's state.
Any step that took twice `cluster.failure_timeout_s` was therefore ended, on an idle machine too.

**Fix.** A child or task counts as computing if any of its threads is runnable. A loop in such a thread is still ended after `cluster.stall_timeout_s`.
The heartbeats still judge a launcher by its main thread, because its other threads do not do its work. The long run was not repeated.

**Test.** `tests/runtime/processes/test_children.py`.
