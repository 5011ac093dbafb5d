# A new lease uplinked a model that a relay had passed on

**Found by** comparing `docs/orbit.md` with the release's promise that a lost leader's lease goes to a relay with the last
checkpoint. The text had gained two exceptions. In a run with one 500 kbit/s station, every parcel of each checkpoint went through
one relay. After the leader's crash the ground still uplinked the model for 82 s.

**Cause.** Relays kept only checkpoints of one parcel, also in the release. And [a fix](bug-stranded-leader-keeps-lease.md) passed
over keepers that were not connected to the planner's choice.

**Fix.** Relays keep the parcels of every checkpoint. The ground takes those for keepers that have passed on all of them, and always
grants the lease to one. The run now resumes at once, and has 93 rounds instead of 84. A keeper that is cut off from a better group
returns the lease like any isolated leader.

**Rejected.** Passing over only those keepers whose group lacks classes is still an exception, and the return covers that case.

**Cost.** The last three relays keep up to five checkpoints of any size. A keeper that is cut off trains alone for 120 s, or
[longer](bug-returned-lease-ends-job.md) if uplinks are scarce. If the parcels took different relays, nobody has the checkpoint, and
the model is still uplinked.

**Tests.** `test_relay_of_all_parcels_of_a_checkpoint_gets_the_lease_without_a_model` and the test before it in
`tests/protocol/orbit/test_failed_leaders.py`.
