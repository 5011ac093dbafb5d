# A grid's state and events were wrong

**Found by** the independent test of the clients, in three ways. `status` said `stopped` in 8 of 19 polls of a running sweep. `events --follow` never ended after its grid had stopped.
And two methods with equal settings had one set of events, under the first name in `on_version` and the last in `read_events`.

**Cause.** Nothing recorded that a grid's command was running. `status` inferred it from the locks of the cells, which a worker takes only after its imports, and the follower did not ask at all.
The events were keyed by the run directory, which equal cells share.

**Fix.** Each command locks a file of its own in `runs/.locks` until it has written its tables, and both readers test those locks. One shared lock for all shards was rejected:
it can be tested only by taking it exclusively, so two simultaneous `status` commands would take each other for the grid.
The follower reads every cell of the manifest, and `on_version` has one cursor for each set of labels.

**Cost.** One file for each command. A sweep that gains an axis has new labels, so its callback gets the earlier runs' events once more, under those labels.
A follower that starts before the command has hashed its inputs still sees a stopped grid.

**Test.** `tests/experiments/test_grid_commands.py`.
