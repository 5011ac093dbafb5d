# A host that received heartbeats but no data stalled every round

- **Found by:** the independent test of the operator's tools.
- **Symptom:** with packets above 1,400 bytes dropped, or only the launcher's port open, each round waited 150
  s. On the leader's host, the job ended.
- **Cause:** only heartbeats decided whether a host was reachable. They are small, and go to one port.
- **Fix:** each heartbeat is padded to a full TCP segment. The sender also keeps an idle connection to each
  peer's last satellite port, and sends no heartbeats while attempts to connect fail. In both cases the peer
  reports that it hears nobody, and the rule for partitions leaves it out. The next five rounds now take 2 s,
  or 5 s if the host led.
- **Rejected:** a shorter timeout on the data connections would also fail a receiver that is only busy or
  frozen.
- **Cost:** 8 kB/s per pair of hosts and direction on Ethernet, and 48 kB/s with jumbo frames. A filter that
  blocks some satellite ports but not the last one is still found only by TCP's timeout.
- **Test:** `tests/runtime/hosts/test_path_faults.py`.
- **Failed attempt:** heartbeats that were queued during a handshake had no padding at first, since the segment
  size was unknown. They arrived after each reconnection, so the host rejoined every 5 `T`. They now have the most.
