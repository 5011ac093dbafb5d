# A host that dropped incoming connections stalled the job for 24 s

- **Found by:** the independent test of the operator's tools.
- **Symptom:** a standby took over after 15 `T` instead of 2 `T`.
- **Cause:** the host's heartbeats still arrived, so the coordinators kept their dead subscriptions, and
  trusted the last status until TCP timed out.
- **Fix:** heartbeats and statuses carry the launcher's tick count. A subscription is closed if it delivers
  nothing for `T` although the heartbeats show later ticks. The next three rounds now take 4 s.
- **Rejected:** a plain age limit for statuses would leave out a launcher that is only busy with forks.
- **Cost:** a few bytes per message.
- **Test:** `tests/runtime/hosts/test_path_faults.py`.
