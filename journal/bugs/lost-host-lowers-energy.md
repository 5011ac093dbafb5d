# Under a leader in orbit, a lost host lowered `energy_wh`

**Found by** [the fix for a power loss](power-loss-lowers-energy.md). It assumed a loss of at most 0.25 s of events, but a replaced host 0 loses its whole
history. Replacing it at round 15 lost 101 of 392 loads, and 0.16 of 35.5 Wh.

**Cause.** Only a host's history recorded the debits of its bundles and of its standbys' steps.

**Fix** (`runtime/debit_replication.py`). On several hosts, a satellite sends each such debit to the coordinator before its next reply, and to a parcel's receiver
before the parcel. The coordinator stores it in etcd before it acts on the reply. Host 0 copies these debits to `replicated-debits.jsonl`, which the
summary, the validation of a budget and `check` add to the history. The same replacement now loses none of 242 loads.

**Rejected.** Fields in log entries would change the size of bundles, and so the results. A satellite that waited for etcd would count as hung during an outage.

**Left.** A debit is lost if its host is destroyed before the satellite sends anything else. No other host can tell that from a failure just before the debit.
Debits from before the upgrade are not replicated.

**Cost.** On several hosts, up to two writes to etcd for each hop of a parcel, and about 250 bytes of its quota for each debit.

**Tests.** `tests/cluster/test_debit_replication.py` and `tests/runtime/test_debit_reporter.py`.
