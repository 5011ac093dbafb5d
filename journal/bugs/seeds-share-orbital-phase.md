# With Walker orbits, all seeds start at the same position in orbit (open)

**Found by** the independent test of the clients. Three seeds with start times 7 h apart had one crosslink schedule of 218 contacts, and the first eclipse of `sat0` started at 5,654, 5,659 and 5,663 s. The same constellation as orbital elements gave three schedules. The intervals of a grid thus omit the variation of the phase. The effect on a published ratio was not measured.

**Cause.** `build_walker_orbits` sets the phase at mission time 0 without `start_day`, and a seed changes only the start time.

**Why it is open.** No fix was tried. Advancing the phase from a fixed epoch would change every seeded run with Walker orbits, and so every published figure. It must come with new benchmarks, and stored runs must keep their phase.

**Test.** `test_seeds_vary_the_orbital_phase_of_a_walker_pattern` in `tests/known_issues/test_experiment_design.py` is expected to fail.
