# A repeated grid reused its runs after images were added

**Found by** the independent test of the clients. A source function globbed `images/*/*.jpg`. After three classes were added, the repeated sweep still showed 140 tiles instead of 350.

**Cause.** A run recorded the files that it opened, but not the directories that it listed.

**Options.** Calling the source function again and comparing the data set would also notice what a C library reads. It would load all images for each setting of a finished grid, and miss a model factory that selects the newest checkpoint.

**Fix.** The audit hook also records `os.listdir` and `os.scandir`, with a hash of the names. It omits the grid's directory, directories that the run creates, and the listings of the import system. That lists the working directory, so any new file there would repeat every run.

Python has no audit event for `os.stat`. A file that the code only tests with `exists()`, and that appears in a directory that it never lists, is still not noticed.

**Cost.** One more listing of each such directory in a run, and in each validation of its result. `read_files` in `result.json` has the directories among its keys.

**Tests.** `test_names_in_a_listed_directory_count` and the test after it in `tests/experiments/test_read_files.py`.
