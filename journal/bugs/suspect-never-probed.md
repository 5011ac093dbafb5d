# A suspect behind distant or one-way links never rejoined

**Found by** the independent test of the core, as two cases.

**Symptom.** A relay with a light time of 0.14 s crashed for 1 s, and stayed a suspect for all 194 later rounds. With separate gateways for
the uplink and the downlink, or in a one-way ring, such a crash stopped the job until its horizon.

**Cause.** A probe had to fit within the deadline of an epoch that was drafted without the suspects, and both of its parents had to be members of that epoch. With one-way
contacts, those parents need the suspect themselves.

**Fix.** `planning/scheduling/probe_epoch.py` drafts an epoch without work for the suspects that got no probe, in which they may relay. It has only the relays that they need,
and no slack. It avoids a few dispensable satellites at random, so that a lasting failure on the fastest path does not block it. It replaces a round
only if its contacts are open. The restoration planner uses it too. The first job now reaches its target in 14 s, and the one with two gateways in 107 s.

**Rejected.** Extending the round's deadline would slow every round while a distant suspect stays down, and does not help with one-way contacts.

**Cost.** While such a suspect stays down, probe epochs take up to a tenth of the time, and up to every second epoch without a round. Like any epoch without a round, one has no standbys.
Runs without suspects are unchanged. Of 60 generated jobs with computed contacts and random faults, one more reached its target, and none newly missed it. Of the 52
that reached it on both sides, 47 took the same time. One was over 1.25 times as fast, and one took 199 s instead of 155 s. The geometric mean of the ratios was 1.00.

**Changed test.** The schedule validator required that only suspects depend on a suspect or use a failed link, which no probe over one-way contacts can meet. It now exempts an epoch without training, transfers
or a model whose members are all suspects or relays.

**Tests.** `tests/protocol/orbit/test_probe_epochs.py`, and `test_restoration_probes_the_only_uplink_gateway_through_the_downlink_gateway` in `tests/planning/search/test_joint_plan.py`.
