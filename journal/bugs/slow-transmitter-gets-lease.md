# A slow transmitter, a distant satellite or a fast pair got the lease

**Found by** the independent test of the core.

**Symptom.** Of twelve satellites at 2 Gbit/s, sat0 sends at 5 Mbit/s. It leads, and the job misses its horizon of 900 s. With a light time
of 5 s instead, the job takes 181 s.

**Cause.** The [straggler rule](straggler-gets-lease.md) reads only the rate of a satellite's fastest inbound link. It also passes two
satellites with a fast link between them and slow links to all others.

**Fix.** That rule is unchanged, and a second one adds limits. Links within 16 times the duration of their component's fastest, including the light time,
form strongly connected groups. A group's progress is limited by its links to the rest, in the slower direction, if another group has twice its
satellites, the most classes and a downlink.

**Regression.** Any downlink counted at first. The independent test of the planner's fixes gave the larger group one early pass, or 100 kbit/s. It got the lease, and a job of
153 s missed its horizon of 400 s. Now that group's downlink must be its component's fastest in every slot of the search. The comparison below predates this condition.

**Cost.** Of 240 generated tables with slow, one-way and distant links, a quarter of them with faults, six that had missed their target reached it, and none newly
missed it. The 193 that reached it before took 17% less time in the geometric mean. Ten exceeded the comparison's processor time on at least one side. Groups of similar size are not distinguished.

**Failed attempts.** The rule first took the slower direction, and also the round trips per second. Both jobs then took 55 s. But a satellite that only
receives lowered the cohort's mean so far that a real straggler led: 323 s instead of 51 s. A separate mean for each direction fixed that. Two random jobs with
asymmetric links and faults still got another leader and missed targets that they had reached, one of them in 62 s. The cause was not found, and the change was undone.

**Still open.** Such a satellite still leads if it has the only or the fastest downlink in any slot, since another leader's checkpoints would cross its links, which the path search
does not price. `tests/known_issues/test_leader_path.py` shows it.

**Tests.** `tests/planning/leadership/test_leader_selection.py`.
