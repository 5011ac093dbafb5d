# A drained relay stranded the leader

**Found by** the independent test of the core.

**Symptom.** In a chain of six, sat1 started at its reserve and had almost no spare income. sat0 got the lease, and trained alone on two classes. The job took 4,091 s under `auto`,
and missed a horizon of 3,000 s under `orbit`. Without the link between these two satellites, it took 255 s.

**Cause.** The path search joined components through every satellite that was no suspect, whatever its battery.

**Fix.** A satellite with under a quarter of the median energy for an orbit relays at the rate that it can afford (`PathModel.max_relay_bps`).
The rule for slow links then limits a leader behind it, if the other group also has twice the arithmetic. The job takes 248 s.

**Failed attempt.** Without the condition on arithmetic, three of 60 jobs took 20% to 75% longer: a fast satellite with all classes finishes sooner alone.

**Comparison.** Of 110 contact tables with a drained relay, 91 were unchanged, 11 finished sooner, and seven reached a target that they had missed. One still missed it, at a higher accuracy.
Of 52 computed fleets with little energy, 50 were unchanged, one was 1% faster, and one 6% slower. With eight more seeds, that one was from 6% faster to 5% slower.
The forecasts of `orbit.toml`, `water_only` and `pairwise` are unchanged.

**Regression.** The independent test of the fix found that a satellite with all classes and 96% of the tiles lost the lease, so the job missed its target. Another exhausted
its budget. The rule now limits only a group that has fewer classes. That gives up a gain of 3.5 times in two of that test's jobs. The comparison above was not repeated.

**Cost.** The larger group can spend more: up to 2.4 times the energy, for 20% less time.

**Still open.** As with slow links, the other group needs twice the satellites, and always the fastest downlink. A stranded leader keeps its lease, since `review_isolation` acts only if there is a suspect.

**Tests.** The last four in `tests/planning/leadership/test_leader_selection.py`. The open case is the last in `tests/known_issues/test_leader_path.py`.

**Left of the regression.** In one run of the next independent test, a satellite with nine of ten classes and 98% of the tiles still lost the lease, and the job missed its target. The other group had all classes, but too few tiles of each.

The smaller group is now exempt if it has over 30 times the other's tiles, at least its summed presence, and enough classes for the target at a recall of 0.9.
Without the tile ratio, 56 real jobs on a chain of four (two to nine classes, 33% to 99% of the tiles) showed six newly reached targets, but most others took up to 7.5 times as long.
Every missed target had a ratio above 50, and none was missed at 27 or less. So the ratio is fitted to that one family.
The cost is that an exempt job with a low target, which the few tiles could have reached, takes up to 4.6 times as long. Its lease goes where it went before the rule.
`test_satellite_that_lacks_classes_gets_the_lease_only_with_nearly_all_tiles` tests it.
