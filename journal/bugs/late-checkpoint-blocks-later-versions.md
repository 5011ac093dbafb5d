# One late checkpoint kept all later ones from becoming versions

**Found by** the independent test of stalls in split meshes. The outdated checkpoint was a known issue, which the test of the leads reproduced.

**Symptom.** A relay crashed for 240 s with the first two checkpoints. Four later ones met the target and arrived by 305 s, but the job ended at 6,003 s.
In a second job, a pass that can carry three checkpoints began with one that was 4 rounds old, and the job ended at 2,011 s instead of 533 s.

**Cause.** A report had only the entries after the previous report, unless the leader knew of a failure. It cannot know of a distant relay's.
And the leader queued five checkpoints for each pass, although a slow downlink can as well take each one when it is new.

**Fix.** [Reports in any order](../reports-in-any-order.md) has the rules, the options and the costs. The jobs now end at 304 s and 533 s.
A `Report` has the new field `repeated_count`, and the ground's state `reorder_deadlines_s`. Both have defaults for stored runs.

**Tests.** `tests/protocol/orbit/test_report_order.py`, and the model `reports` of `benchmarks/lease_model`.
