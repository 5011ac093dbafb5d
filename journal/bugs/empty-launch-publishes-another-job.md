# A launch in empty directories published another job's result

## Symptom
A job finishes without its host 0, so its log and models stay in etcd. The same scenario is launched again under the same name, in empty
directories. The new host 0 published the old result as its own, and deleted the old job's models from etcd.

## Cause
The job id is equal for repetitions, and an empty host 0 was taken for a replacement. The test that refuses a job whose hosts are all empty
ran only before a coordinator acquired a term, and nobody acquires one on a finished log.

## Fix
An empty directory uses a run that has begun only after a host that has the run has answered its request. `start-decision.md` has the options.
The test is `test_launch_in_empty_directories_leaves_the_result_of_a_finished_job`.
