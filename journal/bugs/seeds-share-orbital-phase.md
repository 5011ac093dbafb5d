# With Walker orbits, all seeds started at the same position in orbit

**Found by** the independent test of the clients. Three seeds with start times 7 h apart had one crosslink schedule of 218 contacts, and the first eclipse of `sat0` started at 5,654, 5,659 and 5,663 s. The same constellation as orbital elements gave three schedules. The intervals of a grid thus omit the variation of the phase. The effect on a published ratio was not measured.

**Cause.** `build_walker_orbits` sets the phase at mission time 0 without `start_day`, and a seed changes only the start time.

**Options.** The phase could follow the start time, as that of orbital elements does. That would change every scenario with its own start time, put its exported contacts out of step with its eclipses,
and need a second rule for stored runs. A key for the phase changes only grids, and each cell's `scenario.toml` still repeats its run.

**Fix.** A seed adds a uniform angle to `constellation.phase_deg`, whose default is 0. `--fixed-start` keeps it.
At first the key changed every job's id, so an empty host could not join a job of format 8. The id now omits a phase of 0.

**Cost.** Each seed of a grid or benchmark on Walker orbits now gives another run than before, so figures of earlier commits cannot be paired with new ones.

**Test.** `tests/experiments/test_seed_phase.py`.
