# The simulator ran a deferred training under the faults of a later attempt

**Found** by simulator seed 5044048: `action-during-outage: epoch 2: satellite 0 trains while it is down`.

**Cause.** The simulator's harness was wrong, and the checker was right. Satellite 0 had a scheduled pause from 10.4 s to 40.7 s, and a training from 10.5 s to 18.5 s.
The harness queues a training as a separate step, and the satellite was paused before that step ran. It ran two terms later, after the pause.
`OrbitSimulation.build_gate` returns the gate of the latest boundary, which no longer had the pause, and so admitted the training.

A satellite's process differs: it loads the armed faults only when it handles an event, so its pending training keeps the gate of the last event. The in-process engine trains at once.

**Fix.** Between events, `SimulatedSatellite` keeps the gate of its last event. The seed's history is the same up to the training, which is now refused.
Discarding every training of an obsolete attempt would also pass, but a process does not do that, so the simulator would hide its bugs.

**Not reproduced.** A process handles events while its training waits for a connection or for the queue. If an attempt ends without it, and a call reaches it in that wait after its scheduled
pause has ended, it would load the later gate too. This follows from reading `SatelliteProcess._run_training`, and no run has shown it.

**Cost.** None outside the simulator.

**Test.** Seed 5044048 in `test_regression_seed_passes` of `tests/simulation/test_custody_seeds.py`.
