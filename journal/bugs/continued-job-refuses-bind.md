# A continued job refused `--bind`

**Found by** the independent test of the operator's tools, which followed the changelog's upgrade step.

**Cause.** The address was among the host options that must equal the stored ones, in four comparisons.

**Fix.** `HostOptions.is_same_host` is the one comparison, and omits the address. A launch stores its own, so a later `resume` listens there too. It has no cost.

**Test.** `tests/jobs/test_host_options.py`.
