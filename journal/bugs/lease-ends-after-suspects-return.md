# A lease ended for suspects that had already answered

**Found by** the independent test on three machines, once. After a pause of one host, a rescuer gave its lease back just after all 600 satellites had answered. The ground then led five rounds of 180 s, and the job took 1,527 s instead of 271 s.

**Wrong guesses.** Seven simulated outages of 200 to 450 satellites returned no lease. The planner was then given 18 states of `water_only` after the return of an isolated leader, and granted a new lease within 3 s in each.

**Cause.** A search assumes that the suspects never return, and may then decide that the ground is sooner. That decision outlived its suspects. It ended the lease, and restricted the ground's next search to the ground.
From such a state of `water_only`, the planner scheduled six rounds of 180 to 185 s before the next lease. The original run's log was not available, so the equal symptom is the only evidence that it had this cause.
An isolated leader's decision to return its lease had the same flaw, if a probe epoch came before the return.

**Fix.** A decision to end the lease is made again if any of its suspects has answered. Any decision is reviewed once the satellites that answer have more than doubled, since the ground's long rounds otherwise delay its review.
An isolated leader compares the two groups again until the lease is returned. From the same state, the leader now keeps its lease, and the ground grants one in 1 s.

**Cost.** One search for each such return of suspects. Jobs without faults have none.

**Tests.** `tests/planning/search/test_returning_suspects.py` and `tests/planning/leadership/test_isolation.py`.
