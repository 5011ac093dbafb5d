# `resume` after a SIGKILL sometimes gives another mission time

## Symptom
The independent test of the core killed the launcher's process group while a relay downlinked a backlog on loaded cores. In 2 of 8 runs
with 8 kills each, the mission time differed by 0.6 to 2 ms. None differed if all children were stopped before each kill.

## Cause
Not confirmed. The coordinator probably outlives a satellite for an instant, and logs the teardown as that satellite's failure.

## Status
Open, and no fix was attempted. The race has no deterministic test.
