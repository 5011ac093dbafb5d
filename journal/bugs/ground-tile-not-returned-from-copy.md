# A lost tile of the ground did not return from its sender's copy, and ended the training

**Found by** the fault check.

**Symptoms.** In a job without `ground.archive`, 2 of 16 destroyed tiles of the ground were still intact on a satellite. The summary counted all 16 as
missing and none as recoverable, and `resume` returned none. A job that had lost one such file could not train on: `resume` exited 2.

**Cause.** A tile returns only after a commit has marked it as missing, and no commit could record a loss of the ground.

| Option | Verdict |
|---|---|
| Skip the absent tiles when a round draws its samples | The planner and `check` would still count them, and the next plan would delete their last copies. |
| Log the loss with the next ordinary epoch | That epoch's plan already releases the copies. |
| A new kind of entry | Every reader of ownership would need a second rule. |
| **The ground is an owner in `Commit.lost` and `Commit.returns`, in an epoch without actions** | Chosen. Revoking releases, offering copies and awaiting them already follow from those rows. |

**Fix.**

- A new leader compares its files with the committed state. If they differ, it commits that before any other plan. It does not execute an inherited plan, which could release a copy.
- A job that trains on the ground polls all satellites at once after such a loss, and regularly while tiles are missing. A satellite with a copy becomes the owner, and can send the tile again.
- If the file is restored, the next leader commits that its tiles are back. The final count follows from the files, so it is right even without a further epoch.
- `recoverable_tile_count`, `returned_tile_count` and `lost_tile_count` include these tiles. `ground_tile_count` omits those that have returned to a satellite.

`check` has two further rules: a loss of the ground needs the recorded fault of its file, and the ground trains on no missing tile. It still reports the file as `tensor-file-lost`.

The fault check no longer avoids files with a copy. `mode-ground-no-archive` destroys those first, and trains on. In one run, 31 tiles were destroyed and no tile with a copy was missing at the end.
The pairs without an archive now damage the ground's files too. The audit's rule for a satellite's copy, which needs a contact and time, now covers the ground's tiles.

On three hosts, 16 tiles were destroyed on all of them, and all 16 returned. `check` counts such a file as unverified there, which the audit's rule for one host did not expect. That rule also required
the lost files from a `check` that ran before the damage. In 51 simulated jobs with three losses or restorations at random steps, no tile with a copy stayed missing.

**Cost.** Nothing without a loss. With one, an epoch of no mission time, and up to ten polls for each horizon. On several hosts, each store asks in vain for the lost file.
In format 9, the two fields can name the ground. A loss that a running leader does not notice is logged only by its successor, since the leader rewrites the file from its memory at the end.

**Tests.** `test_job_without_an_archive_trains_on_after_the_ground_has_lost_a_file` and the two tests after it in `tests/protocol/ground/test_ground_owner.py`.
`test_extension_trains_on_without_the_lost_tiles_of_the_ground` and the test after it in `tests/runs/test_lost_tensor_files.py`.
