# An empty replacement could not join a run of 0.3.0 whose inputs are now read differently

**Found by** the independent test of the fixes. The replacement refused the run's move table. With another tile size it computed
another job id, until it got `data.split_by_tile = true`. It also refused a factory that shares a trainable backbone. All of these exited 2, and the other hosts went on.

**Cause.** A host selected the old readers from its own history, which a replacement lacks.

**Fix.** Before an empty host loads its inputs, it reads the format version of the Genesis in etcd (`runs/launch_inputs.py`). That selects the readers,
the split and the model's layout. `run.json` keeps it as `joined_format_version` for later starts. The old ION reader now also computes the old origin,
since a replacement has no recorded contacts. If the log disappears while the inputs load, the host exits 2, so that no new job begins on the old readers.

**Left.** The log of a finished job is in etcd only once host 0 has reopened it. A replacement that starts earlier, or gets no answer from etcd
within 3 s, may still be refused, and can be repeated.

**Cost.** One more request to etcd at the first `launch` of a host.

**Tests.** `tests/cluster/test_upgraded_replacement.py`, and `test_stored_readers_compute_the_recorded_contacts` in `tests/compat/test_recorded_contacts.py`.
