# The report gave a crash's costs to a fault without any effect

**Found by** the independent test of the clients. Beside three short crashes, an income of 99% for the whole job got 5 of the 7 missed updates, although the run was the same without it.

**Cause.** Every active fault that named a satellite was a cause, and displaced a crash that had just ended.

**Fix.** A fault that stops its target comes before one that only slows it, also for three epochs after its end. That alone left one of the 7 updates wrong, in which a crash had cost another satellite its round.
So `low_income` is now a direct cause only for a satellite that is within one epoch's full load of its reserve.

**Limit.** The division remains an estimate. The log does not show whether a slow link or processor made an update late, so such a fault still takes the missed updates that no other fault explains.

**Test.** `test_fault_that_stops_nobody_takes_no_cost_of_a_crash`.
