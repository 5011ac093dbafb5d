# `arithmetic_s` included the light time of each round's last hop

**Found by** the independent test of the core, as a lead: with long light times it was 554 s instead of 194 s.

**Cause.** Everything between the end of the last transmission and the commit counted as the server's step. The light time of earlier hops counted as `contact_wait_s`.

**Fix** (`records/time_use.py`). A hop counts as `link_s` until it has arrived, in the summary and in the forecast. The mission time does not change.

**Cost.** The summary reads the run's contacts. A host 0 that was absent until the end lacks the last rows at that point, and counts their light time as before.

**Test.** `tests/results/test_summary_traffic.py`.
