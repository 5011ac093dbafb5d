# The solver's backoff skipped the only useful contact, and `full-first` waited for nothing

**Found by** the independent tests of the planner and of faults in orbit.

**Symptom.** The only holder of three classes met a ring for 240 s an orbit, and no tile moved. The job took 10,489 s or missed its horizon. After a fault of 200 s, `full-first`
planned no transfer for another 450 s. Without an archive, it waited a quarter of its horizon for tiles that were lost.

**Cause.** After an empty solve, the next was due up to eight intervals later. An interval is at least an epoch, and idle epochs grow to 300 s, so two backoffs multiplied.
`full-first` counted deficits that no satellite could fill or store.

**Options.** Without any backoff the job takes 5,185 s, but a demand that cannot be served then costs a solve in every interval, and up to a tenth of every long round.

**Fix.** The backoff's unit is at most ten times a solve's charge, or 6 s. It ends, and starts anew, with the first contact between satellites that were not connected, and a solve is due in the epoch
that contains that time. An idle epoch that is at least as long as a solve ignores it, since a first version still waited for up to 320 s in orbit. The job takes 5,107 s. `full-first` counts only the tiles that some satellite can spare and another can store.

**Cost.** More solves in a split mesh, and in idle epochs.

**Tests.** `test_move_uses_the_first_contact_with_the_only_holder_of_a_class` in `tests/planning/test_uneven_fleets.py`, and the tests of the backoff and of `full-first` in
`tests/planning/test_plan_execution.py`. `test_full_first_trains_before_a_short_contact_table_ends` had stalled its move with full stores, and now uses tiles that fit no contact.
