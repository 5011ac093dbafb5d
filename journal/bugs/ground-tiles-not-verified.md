# A run that had lost the ground's tiles reported success, and could not continue

**Found by** the independent tests of the modes, of the operator's tools and of the guards, and by the review of the tests.

**Symptoms.** A file `tensors/*-tiles-*` was deleted or damaged during a `downlink` job. The run exited 0 with no missing tile, and only `check` noticed.
A later `resume` exited 2, even with `ground.archive`. A host 0 that returned after a job with over 512 MiB of tensors lacked 5,373 tiles,
counted none, and never fetched them.

**Cause.** The ground became an owner after the rules for the end of a job were written. The inventories, the count of missing tiles, the final rewrite
of files and the decision to reopen a job all covered only satellites and models.

**Options.**

- Rewrite every file at the end, as for the newest model. That costs one sync for each epoch of the job. Reading them costs none.
- Put the ground's files first in the 512 MiB that the hosts leave for host 0. That only drops models instead, which the archive cannot rebuild.
- Log the loss in a commit, as a satellite does, so that a job without an archive trains on. It changes the checker's rules of ownership,
  and [was done later](ground-tile-not-returned-from-copy.md).

**Fix.** The committed state has the tile ids of each file, so any source of records gives the same bytes again, which the name's SHA-256 confirms.

- A new leader rebuilds a lost file from the archive. The archive is on the ground, so no link is charged and the result stays the same.
- Before a Finish, the leader reads each file, and rewrites a lost one from its memory.
- Before the summary, host 0 reads them too, and rebuilds them from the archive. What stays lost is logged in `Inventories.lost_ground_tiles`
  (format 9), and counted as `missing_tile_counts["ground"]`. `check` recomputes that count, and still reports the file.
- `resume` of a finished run reopens the job without an epoch, if it can regain such tiles or the summary misstates them. It now does so also
  for tiles that are unverified, which a job with a fixed duration never verified again.
- A lost buffer file no longer stops the job. Its tiles still belong to their senders. The client state is lost, so it counts as an unscheduled fault.
- The list that protects the ground's files from deletion follows from the committed state. It was updated by hand.

**Cost.** Two reads of the ground's files at the end, and one more replay of the log, only in jobs with `ground.tiles_per_s`. No further sync without a fault.
At first, each read also listed `tensors/` to detect a rollback, which took 4.3 s for 1,000 files of tiles beside 1,000 models. The listing is now
repeated only if the directory has changed.

**Tests.** `tests/protocol/ground/test_ground_owner.py` and `tests/runs/test_lost_tensor_files.py`, and
`test_resume_verifies_the_tiles_of_a_host_that_missed_the_horizon` in `tests/end_to_end/host_faults/test_host_membership.py`.
