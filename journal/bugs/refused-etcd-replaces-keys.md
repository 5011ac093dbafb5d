# A refused `etcd` command replaced the running members' keys

**Found by** the independent test of the operator's tools. A second command with another secret
exited 2 for its ports, and from then on the members refused the right secret.

**Cause.** The key files were written before any check, and etcd reads them at each handshake.

**Fix.** Each secret has its own subdirectory. Checking the ports first would not do: a command for another `--index` in the same
directory passes that check.

**Cost.** The files of an earlier secret stay in the directory.

**Test.** `test_another_secret_leaves_the_key_files_of_the_first` in `tests/etcd/test_config.py`.
