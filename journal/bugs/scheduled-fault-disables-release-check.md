# `resume` deleted last copies if their owner had an earlier scheduled disk fault

**Found by** the independent test of the core. Without an archive, three satellites had a `corrupt_disk` fault, and their directories
were deleted during a later stop. `resume` deleted the last copies of over 400 tiles.

**Cause.** [The verification before a resume](resume-deletes-recoverable-tiles.md) skipped every owner with a scheduled disk fault since its last
committed report. Under a lease, that report can be many epochs old.

**Fix.** Such an owner's tiles are verified if it has found them intact, or stored them, since the damage (`runs/stale_releases.py`).
Only the fault's own losses are exempt, so an undamaged stop still changes no result.

**Rejected.** The times of provisional reports would miss an owner that has recovered but not reported, and take the fault's losses for new damage.

**Cost.** One more scan of the history in that case.

**Test.** `tests/runs/test_stale_releases.py`.

**A second fix** covers an owner that has not yet recovered. Without an archive, the injector verifies the damaged store and records its intact tiles in
`injector/intact-N`, and `resume` verifies those. That costs one more read of the store per fault.

**Its test** is `test_owner_is_verified_before_it_recovers_from_a_disk_fault` in `tests/end_to_end/disk_faults/test_stale_releases.py`. A first version stopped the job one commit later and passed
without the fix. The stop must fall between the fault and the holders' deletions.

**A third fix** closes two gaps of the second.

- A fault that an earlier release applied has no record, and the absent file was read as "nothing is intact". The injector now also
  records an empty list. Without a readable record, `resume` verifies all of the owner's copied tiles.
- The independent test of the late fixes found that an owner's first `Recovered` event hid the record, although it omits the tiles that
  only the next plan indexes again. 292 intact tiles were deleted. `resume` now verifies the union, and only the 19 that the fault destroyed are lost.

Without a record, the fault's own losses look like new damage, so such a resume can save tiles that an uninterrupted run loses.
The tests are further parameters of both tests above.
