# Rates and incomes that differ from the plan

## Problem

The planner knew every rate exactly, and P4 was verified against the same income that the planner used. A weak panel could have spent the
reserve while `check` passed.

## The faults are static

`slow_link`, `slow_processor` and `low_income` are rows with named targets, which every process has from the start. Arming them at the
boundaries, like the other kinds, would allow random faults and roles. It was rejected: another fork may already have debited the interval in
which such a fault is drawn, and its account would then be too high. A satellite that sleeps for hours also needs faults that ended long ago.

## Low income

| Option | Why not |
|---|---|
| Admit a plan only if the battery covers it with no income at all | It changes every energy-limited run without faults. |
| Let admission see the true income of the whole plan | The satellite would know the future. |
| Shut down at the reserve, and restart at a higher level | An account is only a lower bound: it adopts the leader's lower estimate, and a lost gauge resets it. With hysteresis, a lower level can restart sooner than the true one, so the bound no longer holds. |
| **Hold the level at the reserve, and stop the rest of the plan** | Chosen. The rule is monotonic, so a lower bound stays one. |

A satellite admits by its level and the income that it has at that moment. The harness then computes when the true income brings it to the
reserve, and suppresses its effects from there. The debit is not refunded. A standby's step, a parcel and an amendment in orbit have no such stop, so they are
refused if the true income would not cover them. That looks ahead, but not beyond the step or the running plan.

The checker needs no record of a shutdown. It integrates the true income and all debits, and wherever the level would pass the reserve, no message,
training or step may overlap. Before a satellite's first `low_income` fault the old rule applies unchanged.

Two mistakes came up in random scenarios:

- The checker first used each hop's first and last time. One in 200 jobs with long transfers had a reserved hop that paused during a shutdown and
  continued, which was reported wrongly. It now tests each message.
- A shutdown first also blocked the saves of the satellite's role. It lives only in memory, so a restart of the job could have changed those. The
  debit already refuses whatever costs energy.

## Slow processors

Sending only the finished samples is not enough. Most rounds have one sample a satellite, so a fleet that is throttled by 1% would never
finish one. Reports therefore name the processor's speed, and the next plan allows for it. A factor below 0.01 is not planned for,
so that rounds stay short enough to notice the recovery.

## Slow links

A parcel is simply late. A planned hop is not stretched: cut-through would shift every hop of its subtree, their debits, the tiles that
share those links, and the deadline. It times out instead, the reports name the link's rate, and the next attempt is planned with that.
At first the timeout also made the sender a suspect, so the round's amendment skipped it. The other end now marks a hop that cannot fit at the rate it
measures. Excusing every timeout on a known slow link was rejected, since a hung satellite behind one would never be suspected.

That alone left `ocean` 1.25 times slower when a tenth of the links and processors ran at half speed (seed 0, before sums were repaired). The known
slow links were harmless. But contacts open all the time, and a new slow one cut off its subtree before any report had named it: rounds had 447 samples on average,
against 605. The planner now assumes that a crosslink which no report has seen is as slow as the slowest 1% of the others. Trees then avoid it for
one round, or allow for it. Rounds had 558 samples, and the slowdown was 1.16. With fewer than 1% of slow links, nothing changes.

## Slow links that hide themselves

Slowing all uplinks by 1% stopped a job that the ground led, and slowing all links tenfold stopped one in orbit. There were four causes.

| Cause | Fix |
|---|---|
| Only reports named rates, and no plan arrived. | A station measures its own hops. Its next passes are assumed to be as slow as its last. |
| Unseen crosslinks were never assumed to be below a factor of 0.2. | That bound is now relative to the median measured factor. |
| A round that was three times as long as usual was planned again at the nominal rates, for ever. | Short epochs measure for a third of that round, and then it runs. |
| A report has room for six rates, and the omitted links looked fast. | The other links of a satellite with a full report count as unseen. |

A sudden slowdown still costs the epoch in which it begins. A hop that is really late would shift its subtree's hops, their debits and the deadline, all of
which are logged before the epoch starts. That was not built.

**A slow leader.** A leader whose own links run at 2% trained in rounds of 24 s instead of 8.5 s, and stayed. In the job of `tests/planning/leadership/test_slow_leader.py`, which takes 70 s without the fault, these left it at 214 s:
the pace rule, measured rates in the path's timeline, and a new search every 30 s. The search charged a leadership transfer three times its link time, which allows for a shortened round, but this one takes 35 s.
With a slow leader it is now charged once. Together with the last two changes, that gives 173 s. Bundles are still routed at the planned rates, so the ground finds that transfer overdue, and sends a needless rescuer.
