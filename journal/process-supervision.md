# One supervisor for every child process

## Problem

Satellites and coordinators were watched, but the six kinds of auxiliary process each had their own handling, or none.
A stopped forecaster blocked the exit forever. A stopped heartbeat sender ended a job with two healthy standbys.
A tensor worker that was killed directly after its fork never answered its request. And a satellite that was stopped
for 1.2 s out of every 1.25 s reset its 1.5 s timeout each time, so it delayed every round.

## Decisions

Every auxiliary process is now a `Task`: an idempotent function that is run again if its process fails. Tasks,
satellites and coordinators share `StallTimer` and the failure limits in `runtime/processes/process_health.py`.

| Question | Choice | Rejected without a trial |
|---|---|---|
| How is a task's progress seen? | By the context switches of its process tree, so that a parent which waits for busy workers is healthy. | A counter that the task increments: the forecast and the etcd client have no loop to put it in. |
| How are short stops counted? | Stopped time accumulates, and decays at a quarter of the rate. A tolerated process is stopped for at most a fifth of the time, which costs 1.25x. | Comparing each satellite's round time with its peers': on a loaded machine, the last one to get the CPU looks the same. |
| Do sleeps and disk waits accumulate too? | No. A restart does not make a disk faster, and the rule for slow hosts covers it. | |
| How soon is the heartbeat sender replaced? | After a third of the timeout. The simulator finds excluded healthy hosts if it takes two timeouts. | |

## Results

| Fault | Before | After |
|---|---|---|
| Intermittent satellite | Every round waits | 0.04 s a round, against 0.05 s before the fault |
| Tensor worker killed after its fork | The job ends | The job continues through 40 kills |
| Heartbeat sender stopped | The job ends | 347 rounds in the next 30 s, and no warning at their end |
| Forecaster stopped | No exit | It is restarted |

A process with a pending SIGSTOP counts as stopped. Otherwise a freeze of the whole job on a loaded machine would look
like a stop of the few satellites that had already received the CPU.

A forked child used to close descriptors up to 2^31. Python builds without `close_range` close each number in turn, which
took 390 s a process. The range now ends at the highest entry of `/proc/self/fd`.

The workers that provision tiles and run the pilot before the job starts are not supervised.
