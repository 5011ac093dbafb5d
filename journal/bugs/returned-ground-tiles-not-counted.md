# `lost_tile_count` omitted the ground's tiles that came back in their file

**Found by** the fault check, in the job `mode-ground-no-archive`. The ground logged 29 lost tiles. The file of 14 came back, and the job was ended with `resume --finish` before another commit.
The summary rightly had 15 missing tiles of the ground, but `lost_tile_count` omitted the other 14, and `returned_tile_count` was 0.

**Cause.** The summary derived the ground's losses from what became of them: the tiles that returned to a satellite, and those that are missing at the end. A tile that
returned to the ground was in neither group. The first guess was that only a return after the last commit was affected, but a logged return was omitted too.

**Fix.** The ground's losses are those of the commits, and those that only the final inventory shows. All that are not missing at the end have returned.

`check` had verified only that `lost_tile_count` is the sum of its three parts, so this bug passed. It now counts the losses of every owner from the log, in summaries from format 9 on.

The independent test of the commands then found that the report's tables `tiles` and `fault-effects` omitted the ground's losses, as did its sentence on the missing tiles. They now use the summary's totals of the ground.

**The audit's two other complaints were its own mistakes.**

| Complaint | Finding | Rule now |
|---|---|---|
| A plain `resume` returned no tile to the job that `--finish` had ended | A job that ends below its target continues only with a new limit. The audit gave one to every such outcome except `stopped`. | It sets a later horizon, and still requires every tile with a copy to return. |
| `check` reported the wrong files as `tensor-file-lost` | The driver had inverted the same byte of one file twice. That is also how the file came back. The audit still expected it in the report. | The final `check` must report exactly the damaged files that do not match their hash. |

**Cost.** None measurable.

**Tests.** `test_extension_trains_on_without_the_lost_tiles_of_the_ground` in `tests/runs/test_lost_tensor_files.py`, and
`test_edited_losses_fail_although_their_parts_add_up` in `tests/checker/test_verdicts.py`.
