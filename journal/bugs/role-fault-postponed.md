# A fault row with a role was postponed to the next plan, with its whole duration

**Found by** the independent test of the core. With a first uplink at 500 s, `10,crash,leader;sat3,100` stopped both satellites from 500 to 600 s, which added 100 s to the mission time.

**Cause.** Roles are resolved from a plan. If none contained `time_s`, the whole row moved to the start of the next one.

**Fix** (`execution/random_faults.py`, `execution/fault_schedule.py`). In that case the named targets are struck at `time_s`. A role in orbit gets only the rest of the interval, and its disk damage.
The ground still gets the whole duration, as it does for a `coordinator` outage that begins during another.

**Rejected.** Striking no role between plans would drop an hour's outage that happens to begin during a handover. Always splitting the row would put
the two parts of one `partition` on different sides.

**Cost.** A row that is split counts twice in `fault_count`.

**Test.** `test_fault_before_the_first_lease_keeps_its_interval` in `tests/end_to_end/process_faults/test_role_faults.py`.

**Open.** The independent test of the fix found that a role's fault which has ended before the next plan strikes no node, but still counts in `fault_count`. `tests/known_issues/test_fault_count.py` has the expected failure.
