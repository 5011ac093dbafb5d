# `resume --set` after the target made the other hosts exit 3

## Symptom
A job on three hosts had reached its target, and the same `resume --set training.horizon_s=...` ran on each. Host 0 exited 0. The others
waited `cluster.stall_timeout_s` and exited 3.

## Cause
Host 0 had deleted the log, and the marker that it left had only a length. The other hosts could not know the outcome, and took their new
limits as proof that host 0 would reopen the job.

## Fix
The record of a deleted log has its outcome and limits. All hosts apply one rule, `_continues_training`, to the same facts.
The test is `test_extension_after_the_target_exits_0_on_every_host`.
