# A search cost nothing with `planner.planning_s = "measured"`

**Found by** the fix of [the ground's searches](bug-ground-search-not-charged.md). The first plan left at time 0, although its search had taken over 0.5 s.

**Cause.** Only the routing solves were timed.

**Fix** (`planning/strategy.py`). A search is timed too. The time stays in the planner's memory, because a further field of its stored state would change the
size of every bundle. A coordinator that restarts during that wait therefore forgets the rest of it.

**Cost.** Such runs are longer by their first search.

**Test.** `test_measured_search_is_charged` in `tests/cli/test_first_epoch.py`.
