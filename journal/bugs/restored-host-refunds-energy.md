# Restoring one host's backup refunded energy under a leader in orbit

**Found by** the independent test of the operator's tools. Host 1 was restored from an earlier stop. The run ended `violated` with
`energy-refunded`: a satellite was credited 49.83 Wh, although its debits left 49.39 Wh.

**Cause.** The gauges are in the run directory, so they rolled back with the journals, and a satellite trusts any gauge that exists.
A leader in orbit has only estimates, which lack the parcels' debits.

**Fix** (`runs/stale_gauges.py`). Before its satellites start, a host compares each gauge with the reports in the log and with
[the debits in etcd](lost-host-lowers-energy.md). It deletes a gauge that precedes a debit which its own history lacks.

**Rejected.** A record of each host's last start would miss a snapshot of a running host. The history alone would discard a replacement's gauges at every restart.

**Left.** A backup is not detected if it lacks only a parcel's debit that ended before its last plan did.

**Cost.** Those satellites assume that they have no spare energy, and work only on new income. A restart reads the log once more, unless the aggregator is `ground`.

**Test.** `test_only_a_restored_host_discards_its_gauges` in `tests/cluster/test_debit_replication.py`.

## A backup that is copied over the directory

The independent test of the hosts' fixes still got `energy-refunded` after `cp -a backup/. DIR`. The later start's history file survived the copy, so no debit was lacking.
A gauge is now also deleted if it precedes all loads of a plan that the host's own history records. The same test covers that.
