# `resume` after a SIGKILL sometimes gives another mission time

## Symptom
The independent test of the core killed the launcher's process group while a relay downlinked a backlog on loaded cores. In 2 of 8 runs
with 8 kills each, the mission time differed by 0.6 to 2 ms. None differed if all children were stopped before each kill.

## Cause
Not confirmed. The coordinator probably outlives a satellite for an instant, and logs the teardown as that satellite's failure.

## Later: the race, and its fix
Each child has a process group of its own, so killing the launcher's group kills only the launcher. The kernel closes the launcher's
sockets before it sends the children their parent-death signal. A satellite that reads the end of its control socket exits at once. The
coordinator sees that satellite's connection close, and may not yet have seen its own connection to the launcher close.

The test widens that window: it stops the launcher, and kills a satellite that the time service is calling. The coordinator then appended
three entries (33 to 36). The interrupted hop is afterwards later than the other nodes' clocks, which would explain a delay of one parcel's length.

Three attempts did not show the race. After a failure, the next call to that satellite blocks, because the launcher holds its listener. The
coordinator therefore acts only on events of other nodes within the next second of mission time. The test waits for such a hop.

The coordinator now sends each link failure to its own launcher, and acts when it comes back. A killed launcher returns nothing. The failure is
tagged when it is seen, not when it returns: otherwise the kill of a scheduled crash could be taken for a failure in the next attempt.

The test (`tests/end_to_end/process_faults/test_launcher_faults.py`) shows the entries, but in its job the mission time was equal even before the fix. The original
experiment with random kills on loaded cores was not repeated, so a second cause of the 2 ms is not excluded.

## The experiment, repeated
Eight runs of 24 satellites with a leader in orbit and a downlink of 4 Mbit/s were each killed eight times, at random points, by
SIGKILL to the launcher's group. Four ran at once on four cores, beside other tests. All had exactly the model and the mission time
of the undisturbed run. The original job was not kept, so this one only resembles it.
