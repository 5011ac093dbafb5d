# Launchers with different etcd clusters both led term 1

**Found by** the independent test of several hosts. Host 2 named another running etcd. Its standby
acquired term 1 there, and sent plans to the same satellites as the real leader.

**Cause.** Fencing holds only within one log, and hosts never compared theirs.

**Fix.** The connection token includes etcd's cluster id, so such hosts refuse each other and exit 2. Comparing the
endpoints would be wrong both ways: equal loopback endpoints can name different clusters, and one cluster has many names.
The id survives restarts and rejoins of members.

**Cost.** One more request to etcd before a launcher listens.

**Test.** `test_hosts_with_different_etcd_clusters_refuse_each_other` in `tests/end_to_end/host_resume/test_log_identity.py`.
