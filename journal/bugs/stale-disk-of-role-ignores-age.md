# A `stale_disk` fault of `leader` or `standbys` ignored `duration_s`

**Found by** the independent test of the core. `70,stale_disk,leader,69` restored a copy from 65 s and lost no tile. The same row with the leader's name lost 100.
An experiment thus reported that the system had survived a fault that it never had.

**Cause.** A role is resolved in the plan that contains `time_s`, and the copy was taken only then.

**Fix** (`execution/fault_schedule.py`). At `time_s` - `duration_s`, every satellite's directory is copied. The unused copies are removed when the fault fires.

**Rejected.** Refusing such rows, which the manual of 0.3.0 allows.

**Cost.** For that interval, one copy of every journal and of the received tiles. Initial tiles are hard links.

**Test.** `test_stale_disk_of_the_leader_has_the_stated_age` in `tests/end_to_end/process_faults/test_role_faults.py`.
