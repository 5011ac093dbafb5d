# A summary's reason omitted the ground's missing tiles

**Found by** the independent test of the fix for the ground's lost tiles. With 282 of them missing, the reason was "target reached, but 0 tiles are not restored".

**Cause.** The summary replaces the logged count with that of the final inventories, and added only the satellites' tiles. **Fix.** It adds the ground's too.

**Test.** `test_extension_trains_on_without_the_lost_tiles_of_the_ground`.
