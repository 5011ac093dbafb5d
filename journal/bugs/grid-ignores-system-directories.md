# A grid reused a run after its file in `/dev/shm` or `/etc` had changed

**Found by** a review of the grid's code.

**Cause.** All of `/dev` and `/etc` counted as the system's, and was not recorded.

**Fix.** `/dev/shm` counts, and so does `/etc`, apart from a few files that describe the machine. Every run reads `/etc/machine-id`, so recording that would
repeat every merged shard.

**Cost.** If a library reads another file in `/etc` that differs between two machines, the merging machine repeats the other's runs.

**Test.** `test_file_in_shared_memory_counts` and the test after it in `tests/experiments/test_read_files.py`.
