# The manual overstated what `min_reserve_margin_wh` covers

**Found by** the independent test of the clients. The summary said 17.2 Wh, but the restoration after the target left a satellite 4.8 Wh above its reserve.
The manual said "over all satellites and times", and limited that to `mission_time_s` only for a leader in orbit.

**Cause.** The summary, `check`, the report and the fault check's audit all end the margin at `mission_time_s`, as they do the energy.
The sentence in the manual was wrong.

**Fix.** The manual and the report name the interval. The value is unchanged, so there is no new test. The `satellites` table
and the check of P4 cover the whole run.

**Rejected.** Extending the margin would make a result of the training depend on whether, and in which `resume`, tiles were restored.
