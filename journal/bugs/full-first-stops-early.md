# `full-first` gave up after one empty solve

## Symptom
The independent test of a researcher's workflow found it. With a leader in orbit and 20% of free storage, training started at 21 s with
640 of 2,560 tiles moved.

## Cause
An undocumented fourth condition ended the move after one empty solve. The storage was full only of the senders' retained copies.

## Fix
The condition is gone. That alone met the promise, but the job idled for 1.5 orbits and still moved 640 tiles: a copy is released
only after a commit on the ground, and a lease without a round delivers none. So while retained copies fill a satellite's storage,
the lease returns to the ground. That was not enough either, because an idle epoch sent no plan, and a release needs the new
owner's report. Such epochs now send plans. The job moves 2,500 tiles and ends at 167 s.

## Cost
If the rest can never move, training starts after the documented 1.5 orbits instead of at once, so the baseline is slower there.

## Test
The two tests `test_full_first_*` in `tests/planning/test_plan_execution.py`.
