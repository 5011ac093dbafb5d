# The only fast processor became a standby

**Found by** the independent test of the planner.

**Symptom.** In a ring of twelve with one satellite 100 times as fast, the job took 182 s if that was the leader's neighbor, and 29 s otherwise.

**Cause.** Standbys do not train. Their choice spared the holders of scarce classes, but ignored the processors.

**Fix.** No satellite with over an eighth of its peers' `tiles_per_s` is a standby. A cohort with standbys has at least ten members, so some always qualify. The job takes 34 s.
The quarter that applies to classes would let two standbys halve the fleet's speed.

**Cost.** A standby can be a hop further away.

**Test.** `test_fastest_satellite_trains_wherever_it_is_in_the_ring` in `tests/planning/test_uneven_fleets.py`.
