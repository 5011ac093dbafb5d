# A search cost nothing with `planner.planning_s = "measured"`

**Found by** the fix of [the ground's searches](ground-search-not-charged.md). The first plan left at time 0, although its search had taken over 0.5 s.

**Cause.** Only the routing solves were timed.

**Fix** (`planning/search/strategy.py`). A search is timed too. At first the time stayed in the planner's memory, because a further field of its stored state would change the
size of every bundle. A coordinator that restarted during that wait therefore forgot the rest of it. The state now has the field, but encodes it only with `"measured"`.

**Cost.** Such runs are longer by their first search.

**Test.** `test_measured_search_is_charged` in `tests/cli/test_first_epoch.py`, and `test_restarted_planner_waits_for_the_rest_of_a_measured_search` in
`tests/checker/energy/test_ground_searches.py`.
