# The other hosts applied a budget that host 0 had not validated

**Found by** the independent test of the fixes, in two forms. Each ended the job, and `check` reported `budget-exceeded`.

- An empty replacement of host 0 approved any limits for an open log, since it had no previous ones to compare.
- The approval of an interrupted `resume` stayed valid while the other hosts spent more.

**Cause.** Nothing recorded the limits under which an open job runs, or the state of the log that an approval refers to.

**Fix.** A coordinator writes its limits to etcd before it acquires a term (`runtime/hosts/election.py`). Host 0 validates against them, in
preference to its `run.json`. An approval holds for one length of the log. After that, a late host joins only under the limits of
the newest term. A replacement that finds no limits, as in a log of 0.3.0, approves nothing.

**Rejected.** Validating every replacement as if its budget were new: it would refuse an unchanged one while a satellite holds a lease.

**Cost.** One etcd write per term, and up to three reads at a start of host 0.

**Left.** A replacement counts the logged plans against a lower budget, but not the parcels in the histories that it lacks.

**Tests.** `test_empty_host_zero_validates_a_lower_budget` and `test_approval_expires_once_the_job_has_continued` in
`tests/end_to_end/host_resume/test_host_consent.py`.
