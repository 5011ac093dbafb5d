# `check` failed an honest run whose leader crashed in its last epoch

**Found by** the independent test of leading from orbit. The leader crashed while it broadcast a model, and the checkpoint that met the target was already on a relay.
The job ended with an open plan, and `check` reported that the log's `min_reserve_margin_wh` was below that of the debits.

**Cause.** Host 0 logs which satellites never debited a plan, but only for epochs that cannot be executed again. It took the last *commit* as that bound. So the open plan
was charged to satellites that it had never reached, and the summary's margin was too low.

**Fix.** A coordinator writes `Finish` only between attempts, so the last *plan* is the bound. After `resume --finish` it is still the last commit: that command can end a job
within an attempt, which an extension repeats.

**Test.** `test_check_passes_a_crash_of_the_leader_during_the_last_downlink`.
