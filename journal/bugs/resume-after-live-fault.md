# `resume` after a live disk fault changed a seed's result

## Symptom
The independent test of the known issues killed a job just after `wipe_live_disk` had hit the leading satellite. The resumed job
had 6 rounds instead of 15.

## Cause
The satellite survives the fault with its account and its parts in memory, until it saves them again. The kill erased that memory.

## Fix
Before a live fault, the injector stores both in `injector/volatile-N`, and afterwards what the fault left on the disk. A starting
satellite takes each of the two from that file, unless its disk has changed since. A scheduled crash deletes the file. The disk
itself stays damaged, so a later crash or `stale_disk` copy sees what it would have seen.

In the in-process cluster, with two random faults per epoch and restarts at random steps, the log differed in 30 of 40 seeds
before, in 10 of 40 with the stored state alone, and in 0 of 200 with the changes below. The same seeds exposed a regression in
the lease's new energy accounting, which made 5 of 100 seeds differ without any live fault. It was fixed before that last count.

## What failed or is left
Telling the satellite to save at once was rejected: the fault exists to test that it notices the damage by itself.

The stored state alone was not enough. A satellite loaded its role at the first call, and a new time service does not poll one
whose fault is in progress. It then reported that it lacked the replica. The role is now loaded at the start. On real processes, a
fault in the first attempt after `resume` also raced with the satellite's recovery, so the injector restarts that satellite after
the damage.

## Cost
Two synced files per live fault. A restarted satellite with parts loads them at once.

## Test
`test_restarts_during_random_faults_give_the_same_run` in `tests/protocol/orbit/test_resume.py` has the live kinds.
`test_live_fault_of_the_leader_has_the_same_effect_after_a_stop` in `tests/end_to_end/process_faults/test_stop_points.py` uses real processes.
