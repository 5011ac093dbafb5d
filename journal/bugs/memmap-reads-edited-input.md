# `np.memmap` read the edited original of a listed file

**Found by** the independent test of the clients. After an edit and `resume`, the accuracy was 0.269 instead of 0.405, under a notice that the stored copy was used.

**Cause.** Its default mode is `r+`. Any open that could write counted as generating the file, which exempted the path from the redirection and from the test for edits.

**Fix.** An open for reading and writing that keeps the content counts as a read, so an edited original stops the run with exit status 2. Redirecting it was rejected: a write would damage the stored copy,
and a temporary copy would discard it silently.

**Cost.** The file is hashed at each such open. Code that modifies a listed file in place is refused at its next one.

**Test.** `test_edited_file_that_cannot_be_redirected_stops_the_run[memmap]`.
