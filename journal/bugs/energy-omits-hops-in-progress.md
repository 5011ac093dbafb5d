# `energy_wh` omitted the parcels that were being sent at the target

**Found by** the independent test of the core. A job with downlinks of 7 Mbit/s and no fault stated 11.45 Wh. With a fault that was
never reached it stated 13.91 Wh, and a later restoration raised it too.

**Cause.** A load counts if it starts before `mission_time_s`, but a parcel's hop is debited when it ends. A job that finished first never recorded it.

**Fix.** After the result, the lease stays open until those hops have ended (`protocol/orbit/time_service.py`). All three runs state 13.91 Wh.

**Cost.** `energy_wh` of a run in orbit rises by up to one parcel per busy link, and a restoration starts that much later. The mission time is unchanged.
A hop that outlasts the horizon, or a job that ends without a target or plateau, is not awaited.

**Test.** `test_hops_in_progress_at_the_target_are_debited_before_the_job_ends` in `tests/protocol/orbit/test_job_end.py`.
