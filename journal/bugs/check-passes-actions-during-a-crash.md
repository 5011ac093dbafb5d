# `check` passed a satellite that acted during its own crash

**Found by** the independent test of leading from orbit. The in-process engine [delivered the plans of an outage after its end](queued-plans-outlast-outage.md), and `check` passed those runs.

**Cause.** `action-during-outage` covered only `faults.satellite_outage_share`, and only messages and trainings.

**Fix.** `checker/traffic/outages.py` applies every recorded fault that stops a process to the later events of the same history file: messages, trainings, and the debits for plans, parcels and steps.
A restarted host records its faults again, so no gap in a history can make an honest run fail. Files of format 8 are exempt, since runs with that bug must stay readable.

**Wrong first versions.** 40 random jobs on the in-process engine found both. Four of them were rejected for the first mistake alone, and five for the second.

| Rule | Why it was wrong |
|---|---|
| A parcel's load must not lie in an outage | Both ends act at the parcel's arrival, a light time later. The rule now uses the time in the debit's key. |
| A fault lasts for its `duration_s` | For `stale_disk`, that is the age of the copy. |

**The rule then found a bug of the product**, in simulator seeds 12043001 and 4043128. A leader got the answer to its call late, after the time service had advanced its clock twice. Those boundaries preceded the
leader's scheduled pause, so they no longer armed it, and the leader trained through it. A crash or pause that an attempt has reached now stays armed, as the outages of a share already did.
The test is `test_crash_stays_armed_while_the_clock_is_behind_the_plan_that_reached_it` in `tests/execution/test_fault_schedule.py`.

**Cost.** One sort of the outages, and one binary search for each event. Nothing in a run without such faults.

**Test.** `tests/checker/history/test_outages.py`. Its first test puts the engine's bug back.
