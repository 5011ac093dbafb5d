# Host 0 approved a horizon without the debits of another host

**Found by** the independent test of the fixes. Host 0 was down while two satellites of host 1 trained under a leader in orbit.
Host 1 refused a later horizon, host 0 approved it, and both satellites fell 5.7 Wh below their reserve.

**Cause.** [The approval](refused-limits-applied-by-other-hosts.md) assumed that host 0 has every host's history. It took absent
debits for none.

**Fix** (`runs/reopening.py`). A host with new limits publishes its battery gauges in etcd, and deletes them before its satellites
run again. After a lease, host 0 needs the gauge of every satellite whose floor stays above the reserve for a whole period. Any other
satellite has kept enough for every horizon, so an ordinary constellation waits for nothing.

**Rejected.** Charging the logged plans in full: parcels and standbys' steps are in no plan. A veto by the refusing host: an absent
host vetoes nothing.

**Cost.** Such an extension needs those hosts. It is refused for good if one of them was replaced after the job had finished, because
the gauges are lost. One more etcd request at each start of a host other than 0.

**Test.** `test_later_horizon_is_validated_with_the_gauges_of_other_hosts` in `tests/end_to_end/host_resume/test_host_consent.py`.
