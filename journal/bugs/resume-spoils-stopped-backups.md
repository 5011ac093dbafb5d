# `resume` on outdated backups of all hosts left host 0 `violated`

**Found by** the independent test of the operator's tools. The hosts exited 2 for lack of the newest state, which is right. But `check` then reported 69 violations, and 370 for a `launch` with one host.

**Cause.** Host 0 had acquired a term and copied the newer log. `check` recognized a lost start by skipped terms only if the next start had begun an epoch.

**Fix.** An acquired term counts too (`checker/history/events.py`), so the verdict stays `incomplete`. A `launch` with one host refuses such a backup before any change, as `run` does.

**Left.** With several hosts, the attempt still updates host 0's copy of the log. It cannot know beforehand that no other host has the state.

**Cost.** None.

**Test.** `test_resume_of_outdated_backups_is_no_violation` in `tests/end_to_end/host_resume/test_restored_hosts.py`.
