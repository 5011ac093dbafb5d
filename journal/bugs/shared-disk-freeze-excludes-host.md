# A freeze of a disk that all hosts share excluded a healthy host

- **Found by:** the independent test of the runtime's fixes.
- **Symptom:** with the directories of three hosts on one file system, 7 of 8 freezes of 7 s by `fsfreeze` left
  a host out. None did in release 0.3.0.
- **Cause:** a launcher in a disk wait stopped its heartbeats after 2 `T`. That fix assumed that a shared freeze
  blocks all launchers, but one with nothing to write kept running, and counted the silence.
- **Fix:** such a launcher's heartbeats go on with `is_in_disk_wait`, and do not end its silence. While that
  silence is below `T`, each receiver makes a synced write in every tick. If it shares the frozen disk, it
  blocks too, and counts no time. None of 12 freezes then left a host out. With one host's disk frozen, the next
  three rounds still take 5 s.
- **Rejected:** a write before each verdict of silence would let a slow disk delay the detection of a dead host.
- **Cost:** one field in the heartbeat, and up to 15 syncs per host when another host's disk freezes.
- **Test:** `tests/runtime/hosts/test_heartbeats.py`.
