# Several fault tests had been weakened

**Found by** the audit of the project's history. Each change had made a failing or slow test pass.

| Test | Restored as | Result |
|---|---|---|
| Resume with paused relays at 300 kbit/s for 30 s | A parameter of `test_resume_while_relays_are_paused_gives_the_same_result` | It passes, and takes about 100 s. |
| The orbit simulator's 60-epoch bound, 500 s of faults, one station, every search and slow downlinks | The seeds from 7,000,000, `tests/simulation/test_strict_seeds.py` | See below. |
| A leader's restart that races a takeover | `test_leader_restart_that_races_a_takeover_keeps_the_state_in_orbit` | The old assertion was wrong. See below. |
| The cluster's faults with `training.aggregator = "auto"` | A parameter of `test_cluster_recovers_from_fault` | It passes. |
| BLAS threads in the caller of the Python API | `test_api_caller_with_blas_threads_gets_the_result_of_the_command` | No bug: the API runs the job in a new process. |
| `corrupt_disk` in the resume harness | A parameter of `test_restarts_during_random_faults_give_the_same_run` | It passes. |
| The summary and `check` agree on missing tiles | [Its own entry](absent-host-missing-tiles-differ.md) | Fixed. |
| A store that writes bad bytes is a violation | [Its own entry](check-excuses-store-mistakes.md) | Fixed. |

## The 60-epoch bound

Restored literally, 2 of 88 seeds failed, and 8 of 12 seeds of the job with 50 s contacts, one station and downlinks of 5 Mbit/s.
The first guess was that forks fail to merge. In fact new ones kept arising, two to six in each failed seed, over a minute after the last fault.
The simulator picks standbys at random, and such a standby takes over when its link to the leader closes. So the bound had counted epochs that
were not free of faults. In that one job with slow downlinks, the production planner then chose the standbys once the faults ended.

That was first done for all seeds, in the belief that the planner picks standbys that stay connected. The independent test of the fixes showed that it picks none in
fleets this small, so all other seeds have their random standbys again.

Without the exception, 24 of that job's first 40 seeds exceeded the bound. The forks were [a bug of the protocol](standby-takes-over-in-contact-gap.md),
and since its fix the exception is gone.

Seed 7000107 then needed 67 epochs. Its four forks used 24 of them in 90 s. Checkpoints then arrived at least 43 s, or four epochs,
apart, and the job needed three more to end. No promise gives a bound in epochs, but the limit was not raised.
That seed has passed since later fixes, which may only have reordered its events. None of 3,160 seeds has exceeded the bound since.

## The racing restart

The old test required the restarted leader to keep its standbys. In a round of 32 s the first standby takes over first, as
the manual says. The new test accepts either outcome, and asserts who leads and who repeats the step in each.

## Wrong attempts

- The resume harness first inverted one seeded byte of each file. All four seeds then differed after a restart, because a restart
  changes the layout of the files. It now calls the hosts' own `corrupt_directory`, which selects records by their content.
- The cluster's fault table was also tried with `training.aggregator = "orbit"`. All ten runs reached their target and passed
  `check`, but six faults had no visible effect, so that variant was not kept.
