# A replacement host let the others delete the last copies of its tiles

**Found by** the independent test of the core. Without an archive, a host's directory was lost while the job was stopped. After
`launch` on the replacement, the other hosts executed their pending releases, and 136 tiles were lost for good.

**Cause.** Only a directory that had started verified the tiles whose other copies may be released. An empty one lacks them all.

**Fix** (`runs/run.py`). Every start verifies them. A new job has none.

**Cost.** Without an archive, one more read of the log at a host's first start.

**Test.** `test_loss_on_another_host_revokes_the_release[True]` in `tests/end_to_end/disk_faults/test_stale_releases.py`.
