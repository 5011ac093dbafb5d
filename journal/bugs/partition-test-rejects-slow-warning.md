# The test of two partitioned followers failed once under overload

**Found by** a run of the cluster tests, apparently with an extra "host 0 is slow" warning. Its output was not kept.

**Cause.** The test required exactly one warning. But the hosts share one machine, and a host is named after a single slow round, as documented.
With six copies and four busy loops on four cores, at least two copies printed that warning. All six passed, so the failure itself was not reproduced.

**Fix.** `test_one_of_two_partitioned_followers_is_left_out_until_the_end_of_the_partition` ignores that warning for a host that takes part. It still requires
exactly one excluded host, and now also that it is a follower which cannot reach another host. Its limits, timing and workload are unchanged.
