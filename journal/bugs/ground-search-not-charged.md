# A ground leader's strategy search cost no mission time

## Symptom
The independent test of the clients found it. With `planner.planning_s = 1000`, a job led from the ground reached its target at 10.5 s, and one led in orbit at 1,007.7 s.

## Cause
`review_decision` deferred a search's result only in orbit. On the ground, only a lease or a routing solve waited for `planning_s`.
The cost model had the same bias, so `auto` favored the ground.

## Fix
The ground waits for a search if it has no ground-led decision to go on with: at the start, after a lease, and while it probes or restores
before the next one. Its other searches run beside the rounds, as in orbit. The cost model includes the wait. A search that outlasts the
horizon or the contact table gives an empty epoch. `check` verifies the charge in plans of format 5.

## Failed attempts
An earlier version was dropped because it shifts published times. It also deferred a search that chose a lease, which the next epoch would have repeated.
This one first hung with `planning_s = 1e18`: computed contacts have no end, so it generated them up to the end of the search.

A test of a failed handover then failed, although no ground-led round occurs in it. Raising the format version alone had the same effect. Two hops
of that test ended at the same instant, and one more byte in the bundle changed their order. Its second link is now 10% slower, so the order is certain.

## Cost
A ground-led job starts `planning_s` later, and the format version is 5. Of 240 generated scenarios, none changed its outcome; 28 exceeded the
comparison's processor time. The 97 that reached their target took 4.7% longer in the geometric mean, since some take only seconds or set `planning_s = 20`.
Searches with `planning_s = "measured"` have [their own fix](measured-search-not-charged.md).

## Test
`tests/checker/energy/test_ground_searches.py`.

**A regression.** In a fleet without spare energy, the longer first epoch counted as a wait for contacts, because `paused_satellite_s` omitted the search.
`test_fleet_without_spare_energy_names_the_cause` showed that, and passes unchanged.
