# A rescuer gave up its lease for a group without a pass

**Found by** the independent test of stalls in split meshes.

**Symptom.** A healthy rescuer under a station returned the lease for a larger group whose first pass came 5,800 s later. The target was reached at 6,300 s.

**Cause.** The satellites that the leader cannot reach were that group and the crashed leader. The test for a prompt Grant summed the uplinks of all of them, and so counted the crashed leader's station.

**Fix.** `review_isolation` counts only the uplinks of the best group among them that the contacts link. The job ends at 515 s. It costs one labelling of the components in a review that finds a better group.

**Test.** `test_rescuer_under_a_station_keeps_its_lease`.
