# A ground leader's strategy search costs no mission time (open)

## Symptom
The independent test of the clients found it. With `planner.planning_s = 1000`, a job led from the ground reached its target at 10.5 s, and one led in orbit at 1,007.7 s. At the default, the ground is favored by up to 1 s.

## Cause
`review_decision` defers a search's result only in orbit. On the ground, only a lease or a routing solve waits for `planning_s`.

## Fix
None yet.

## Failed attempts
Delaying the first ground-led epoch by `planning_s` in `_prepare_epoch`, and deferring later searches in `review_decision`, gives 1,010.5 s and a passed check. It was not kept: it shifts ground-led schedules, and 10 of the 115 planning and golden tests that were run then fail. Their expected times, and the published times of ground-led runs, must be derived again.

## Cost
None.

## Test
`tests/known_issues/test_strategy.py`, expected to fail.
