# A job with a fixed duration got no summary if an earlier best version was lost

**Found by** the independent test of the operator's tools, once with a flipped bit in version 1, and once with a host 0 that returned after
a job with over 512 MiB of models.

**Cause.** `best_versions.csv` evaluates every version that was ever the best. It read them with the function for the resulting model, which raises.

**Fix.** A lost version keeps its row, with an empty `test_accuracy`. `check` reports the file. On several hosts, the published run then fetches the
versions with `resume` on every host, and writes the table again. `compare` refuses a table with an empty cell, since a guess would change a ranking.

**Cost.** None.

**Test.** `test_lost_best_version_leaves_only_its_test_accuracy_empty` in `tests/runs/test_lost_tensor_files.py`.
