# Lead: `check` may report `summary-mismatch` if histories are copied after `resume --finish`

**Not reproduced** in one attempt: three hosts under a ground leader, crashes scheduled for sat7 at 50 s and sat4 at 60 s, SIGINT after two rounds,
`resume --finish` on host 0, then the copy. `check` said `incomplete`, with no violation. Unscheduled faults and a leader in orbit were not tried.
