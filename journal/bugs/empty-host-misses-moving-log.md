# An empty host refused a job of an earlier format as another job

**Found by** `test_repeated_launch_continues_with_an_empty_replacement`, once, on overloaded cores. All three hosts were started at once, and the empty one found no job in etcd.
It drafted a new job from the original files, and then refused the log as another job's. Nothing was lost, and a second `launch` would have joined.

**Probable cause.** The other hosts were moving the log from its name to its run id in that second. A reader that resolves the name before the move, and reads after it, finds no entry.
The failure was not reproduced. A request that times out after 3 s has the same effect, and still has.

**Fix.** The host reads an empty log a second time. A log moves only once.

**Test.** `test_empty_host_finds_a_log_that_moves_during_its_first_read`, with mock logs.
