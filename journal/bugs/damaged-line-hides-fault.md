# A damaged line of the history changed `unscheduled_fault_count`

**Found by** a tester's reading, and then reproduced by inverting each bit of a fault's line. If no leader had logged that fault yet, the count fell by one, possibly to 0. A grid then keeps a run that it should repeat.

**Cause.** The scanner skipped a damaged line like a partial one.

| Option | Verdict |
|---|---|
| Verify every line | The scanner is fast because it decodes only the events of faults and stores. |
| Count the damaged lines among those | It misses damage to the event's name, a quarter of a short line. |
| **Also search for lines without a known name** | Chosen. |

**Fix.** Each such line stands for one unscheduled fault, which the damage is. So the count cannot fall, and stays equal if the line was such a fault. It can rise by more than one:
without the record of a scheduled fault or a deletion, the store's loss looks unscheduled too. `check` reports the line in every case. Damage that leaves a NUL byte still looks like a power loss.

**Cost.** A second search of each history, of 0.7 ms for each MB.

**Tests.** `test_inverted_bit_in_the_line_of_a_fault_keeps_the_count` and the test after it in `tests/runtime/faults/test_history_scanner.py`.
