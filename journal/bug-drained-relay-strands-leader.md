# Open: a drained relay strands the leader

**Found by** the independent test of the core.

**Symptom.** In a chain of six, sat1 starts at its reserve and has almost no spare income. sat0 gets the lease, and trains alone on two classes. The job takes 4,091 s under `auto`,
and misses a horizon of 3,000 s under `orbit`. Without the link between these two satellites, it takes 255 s.

**Cause.** `build_timeline` joins components through every satellite that is no suspect, whatever its battery. `review_isolation` acts only if there is a suspect.

**Not attempted.** The path search could leave out satellites that cannot afford a model hop within its span. That may change the paths of other jobs with low batteries, so it needs a paired comparison first.

**Test.** `test_satellite_behind_a_drained_relay_gets_no_lease` in `tests/known_issues/test_leader_path.py`, an expected failure.
