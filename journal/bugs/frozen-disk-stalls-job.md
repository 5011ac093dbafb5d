# One host's unresponsive disk stalled the job for 32 s

- **Found by:** the independent test of the operator's tools.
- **Symptom:** after `fsfreeze` on one of three hosts, no round committed for 32 s.
- **Cause:** the launcher blocked in a write, and its heartbeats went on for 20 `T`, an allowance that is
  meant for long series of forks.
- **Fix:** heartbeats stop once the launcher has been in an uninterrupted disk wait for 2 `T`. The others find
  the host silent `T` later. The next three rounds now take 5 s. If every disk is frozen, no launcher runs to
  count the silence.
- **Cost:** a host whose launcher needs over 3 `T` for one sync is left out until it returns. The warning
  calls it unreachable.
- **Test:** `tests/runtime/hosts/test_heartbeats.py`.
