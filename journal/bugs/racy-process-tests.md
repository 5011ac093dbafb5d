# Tests of real processes depended on timing

## Symptom
CI failed three times, each time in one test, on code that had passed the same tests. The last was `test_processes_killed_from_outside_are_restarted`,
with `psutil.NoSuchProcess`. The independent review of the tests then found eight more races. None was in the product.

## Causes and fixes
Most tests had their own code to find, signal and await processes, and each copy had another gap. They now share `tests/support/processes.py`.

| Race | Fix |
|---|---|
| The forecast's process exits between the listing of the children and their inspection. | Every inspection treats an exit as an empty answer. The test now also asserts that it kills all satellites and the coordinator. |
| The same, while a test suspends all processes. A failure also left them suspended. | One `suspend_processes`, which continues them in `finally`. It also stops a child that was forked after the listing. |
| SIGSTOP is asynchronous, so another thread of an etcd follower could still acknowledge an append. | `stop_processes` waits until every thread is stopped. |
| An etcd supervisor may not answer a request for its status. | The test waits for an answer. |
| A run and a sweep got their signal without a gate, 3.6 s and 2.3 s before their ends. | The run cannot commit its third epoch. The sweep blocks once its first result exists. Both now pass with the signal delayed by 15 s; 8 s failed them before. |
| The gate counts towards a stall timeout of 3 or 5 s. | One scan finds all nine satellites, and the timeouts are 15 s. The slow plans take 5 s instead of 1 s, so they still add up to more than twice the timeout. |
| A job of about 12 epochs could reach its target before a slow host was detected. | No version meets the target until the test releases the gate. |
| Host 0 could stop waiting for a history before its SIGSTOP arrived. | A gate holds it there, and no signal is needed. |
| A test assumed that the coordinator reaches a call within 1 s. | The coordinator writes a marker at that call. |
| The shared reference run had a failure timeout of 1.5 s, and a failed attempt broke all later ones. | 30 s, an assertion that it had no unscheduled fault, and a clean directory for each attempt. |
| The proxy leaked a socket if it was cancelled early, and the warning failed another test. | It closes the socket. |
| A test compared the list of its children for equality, although an earlier child may exit. | It asserts that there is no new one. |

## Other options
- Retrying a failed test would also hide a race in the product.
- A higher target would give the tests of slow hosts more epochs, but still a deadline.

## Cost
The two tests with longer timeouts take 47 s and 26 s, about 30 s and 10 s more than their earlier timeouts required.
