# A handover's detour waited for the next orbit

**Found by** the independent test of the fixes. A partition of 60 s separated a leader from its successor and their common
neighbour. Nobody led for 1,400 s, and the job missed its horizon. In release 0.3.0 the leader led again at once.

**Cause.** [The detours of a handover](failed-link-repeats-handovers.md) were bounded only after a failed last hop. This detour
failed on its first hop, so the next route had no bound, and used a contact at 3,000 s.

**Fix.** Once a last hop has failed, every further route of that parcel has the bound. The leader now leads again at 112 s, and
the job reaches its target at 1,101 s, as in the release.

**Cost.** A detour that fails and has only a slow alternative ends the handover. As in the release, a route has no bound if no
last hop has failed yet.

**Test.** `test_handover_does_not_wait_after_the_first_hop_of_its_detour_fails` in `tests/protocol/orbit/test_delayed_successors.py`.
