# A limit for each lease

This design was replaced by [the meter](energy-meter.md). Commit 0ed03b7 has it.

## The problem
The ground counted only committed energy, and a lease could spend all the rest. Every uncommitted epoch was therefore
spent twice: surplus rounds (42 of 25 Wh), a lease at the horizon (26 of 15 Wh), undone plans and an old disk's fork. The one
guard, ending the job when a leader fell silent, ended jobs that had spent 0.002 of 100,000 Wh.

## The design
The manual of 0.4.0 has the rules. They keep one invariant: the debits never exceed `spent_wh + reserved_wh` on the ground, and
that sum never exceeds the budget. It rests on three facts.

- A lease has one spender at a time. There are no standbys, a parcel exists at most once, and an old disk drops its lease.
- That spender knows its total. Bundles are saved with their charge, and each plan states the energy of those before it.
- The ground reserves a limit before it sends it, and releases it only for a total after which the lease sends nothing.

## Options

| Option | Why not |
|---|---|
| The ground reads the journal of all forks | It would use what no bundle has brought. Only `resume` reads the history, for leases that had no limit. |
| Bound a lease by what the batteries can supply | For 600 satellites and four orbits that is about 200 kWh, so it helps only tiny fleets. |
| A smaller share than half | More lost leaders are tolerated, but a leader waits sooner between passes. Not measured. |
| A leader at its limit returns the lease | It is simpler, but restarts the optimizer and needs an uplink of the model. |
| The notices keep 1% of the whole budget | That share would end any job after 7 lost leases. It is 1% of what lost leases have left. |
| Reroute a parcel that may have arrived | Both copies would own the same energy. |

## Costs and limits
- A budget of `k` times the job's need survives about log2(`k`) lost leases. A Grant that may have arrived counts as one.
  Seed 4000076 lost 4 Wh to four such leases, of which the satellites had spent 0.45 Wh.
- A leader that spends half of the remaining budget between two passes waits. Its open transfers are then closed.
- Plans leave the energy for two final reports. With checkpoints of 11.5 Wh, a job stops at 17.8 of 30 Wh.
- Notices, heartbeats and plans have a few more fields. That moves the times of fault-free runs in orbit by microseconds.

## Results
The simulator asserts the invariant at the end of each of the seeds from 4,000,000. The seeds up to 4,000,799 passed, after
4000076 had found [a deadlock](bugs/restarted-leader-blocks-deadline.md). Of the first 320, 262 had a revocation, 191 a restarted
leader, 151 an extension and 148 an exhausted budget.
