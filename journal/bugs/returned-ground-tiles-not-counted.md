# `lost_tile_count` omits the ground's tiles that return after the last commit (open)

**Found by** the fault check, in the job `mode-ground-no-archive`. The ground logged 29 lost tiles. The file of 14 came back, and the job was ended with `resume --finish` before another commit.
The summary rightly has 15 missing tiles of the ground, but `lost_tile_count` omits the other 14, and `returned_tile_count` is 0.

**Cause, as read.** The summary adds the ground's tiles that the final inventory lacks to the losses, instead of those that the log has.

The audit of that run also demanded that a plain `resume` return tiles to the stopped job, and that `check` accept its two lost files. Whether the audit or the product is wrong there was not decided.
No fix has been tried.
