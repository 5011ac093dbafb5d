# A job of 8 satellites with 50 tiles each had no plateau: no bug found

## Symptom
An earlier job with `shards`, `mlp`, `fedavg` and `none` had no plateau after 43,370 rounds. Its curve was not kept.

## Finding
A job with these settings in one connected plane, led from orbit, was run for about 23,800 rounds and 5,000 s, after
[the windows were corrected](plateau-postponed-in-orbit.md). It had no plateau either, and each refusal followed the
documented rule:

- Until about round 2,500 the accuracy rose, from 0.27 to 0.55, and the best version still improved.
- From round 2,216 the only holder of one class was near its reserve and did not train. The accuracy fell to 0.50.
  From round 4,467 the test was postponed because that class had no sample in the second half.
- By round 14,952 the class was sampled again. The mean accuracy of the second half then rose from 0.500 to 0.507, and at
  round 22,382 it was 0.011 above that of the quarter before.

A round takes a fraction of a second here, so one wait for sunlight spans thousands of rounds. Stopping during it would
report a plateau that the missing class may end.

A second job with these settings was led from the ground, so that every round was evaluated, for 14,575 rounds. The mean accuracy of the second half of its rounds was
0.566 at round 1,791, 0.601 at 3,838, 0.626 at 7,479 and 0.646 at 14,575. That is 0.02 or more for each doubling, four times the rule's
threshold, and it extrapolates to the reported 0.68 at round 43,370. `fedavg` is still learning, slowly, so the rule is right not to stop.

## Not shown
Both runs were stopped there, so it is not shown that the job ends. If each eclipse moves the accuracy like this, the windows
may have to span several orbits, which is over 100,000 rounds. Nothing was changed.
