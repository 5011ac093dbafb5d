# One shard moved another's new run to the archive

**Found by** a review of the fix that keeps a grid's earlier results.

**Symptom.** Two shards ran in one directory after a file that the policy reads had changed. The repeated run ended up in
`previous-2/`, and `runs/` had none.

**Cause.** Each shard lists the outdated runs of all shards, and then moves them by name. In between, the other shard could
archive one and start it again.

**Fix.** The lock `runs/.locks/grid` covers the listing, the move and the manifest, and later the writing of the tables. A
shard that finds a directory without a manifest looks again under that lock before it refuses the directory.

**Cost.** A shard that is suspended while it holds the lock delays the others.

**Test.** `test_shard_does_not_archive_the_run_that_another_shard_has_repeated` in
`tests/experiments/test_grid_results.py`.
