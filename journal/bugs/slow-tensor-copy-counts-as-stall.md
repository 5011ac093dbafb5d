# A slow copy of a tensor file counted as a stall

- **Found by:** the independent test of the runtime's fixes, as a lead. It was shown with the launcher's tick
  and a mock peer, not on a slow network.
- **Symptom:** a new leader that needed over twice `cluster.stall_timeout_s` to fetch a model was stopped,
  although chunks kept arriving.
- **Cause:** only the start and end of a wait were progress, and the whole copy is one wait.
- **Fix:** each chunk is progress the first time that it arrives from a host. Counting every chunk would let
  the repeated fetch of a damaged copy postpone the timeout.
- **Cost:** none.
- **Test:** `test_each_new_chunk_of_a_tensor_copy_is_progress` in `tests/runtime/hosts/test_leader_monitor.py`.
