# The report gave a link a utilization of 1.43

**Found by** the independent test of the clients, in a job of 23.6 s with a slow downlink and no fault.

**Cause.** A link's open time ended with the job, but each hop that had been scheduled counted whole.

**Fix.** `LinkSeries` keeps the hops that outlast the last epoch, and the totals omit their part after the job's end. The API's table of links for each epoch stays as scheduled. It has no cost.

**Test.** `tests/report/test_link_usage.py`.
