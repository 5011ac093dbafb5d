# After `resume --finish`, no command verified the tiles of a returned host

**Found by** the independent test of several hosts. A host was down when the job was finished early. It returned with an intact disk, but `resume` on every host left its 400 tiles counted as lost.
A restored file of the ground's tiles stayed missing in the same way.

**Cause.** A finished job is reopened without an epoch to collect inventories or to fetch files, but not if its outcome was `stopped`. That exception was older than the verification of tiles.

**Fix.** The exception is gone. The new leader repeats the Finish, so the job still trains no further. On one host, a job that was stopped in its sixth round kept its model, time and energy.

**Cost.** Such a `resume` needs the inputs and a majority of the hosts, as for any other outcome.

**Test.** The case "tiles of a job that was finished early are verified" in `tests/protocol/start/test_decision.py`.
