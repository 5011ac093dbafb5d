# Suspected bugs of leases and plans that got no fix

Each was tried on the present code. "In one process" means `InProcessCluster` with the production planner.

## Missed updates without a fault
Of 48 random fault-free jobs in one process, each of 16 satellites under a lease, four had them. There are two causes.

| Symptom | Cause |
|---|---|
| Up to six silent satellites, in two jobs that began 2 Wh above the reserve | A relay had paid for parcels, of which the leader knows nothing. With 0.1 Wh left it could not even forward the plan, so its subtree was silent too. |
| A refusal over 20 Wh above the reserve, in two jobs with slow processors | A former standby was still repeating a step when its next plan asked it to train. |

In both cases the satellite must refuse, and the summary counts it. Resting every dismissed standby for an epoch would cost as many
updates as it saves, or more.

## `check` and the energy after a power loss
The false `closed-link` was not reproduced. By reading, it needs contact rows that a power loss has erased, and
[those are now synced](bugs/power-loss-breaks-readers.md). Also by reading, `energy_wh` takes the bundles' debits from the history, whose
last events a power loss can erase. So it can be slightly low. The batteries and the budget do not use the history.

## Forecasts with drained batteries
Four real runs of the built-in scenario began 0.2 Wh above the reserve, with 3 or 20 Wh an orbit. They took 0.97 and 0.80 times
their forecast under a lease, and 0.21 and 0.79 times from the ground. The overruns of [random-jobs.md](random-jobs.md) did not recur, but
those two jobs were not rerun, nor were the baselines of [planning-time.md](planning-time.md). The sweep did find
[one regression](bugs/lone-leader-round-not-scheduled.md).

## No round for a long time after a host's failure
Reproduced in one process, with no station in reach from 20 s to 600 s. A crash of the leader for 30 s left a gap of 21 s between
committed rounds. With its standbys it left one of 575 s. All three give up their state, since another may have taken over, and the ground's
new lease waits for a pass. The manual promises exactly that. Letting them resume would fork the chain after every ordinary takeover.

## A round that waits for one slow satellite
Of 64 plans for 12 satellites, rounds were long only if the slow one alone held a class: 63 s instead of 2 or 14 s. With
`min_participation = "auto"`, the median round did not change. With a share, every round waits, because it needs each class of the eligible
satellites. A satellite whose smallest batch outlasts the wait limit is not eligible, and delayed nothing.

## Restorations at low energy
With 130 Wh an orbit, 135 seeds of the simulator's two low-energy jobs passed, 561 among them.

## A transfer that starts over 240 s after its solve
[What remains](bugs/transfer-starts-after-contact-window.md) cannot be removed without losing moves. In the expected failure, the only
contact between two satellites opens at 600 s, and no plan can reach them from 100 s to 1,020 s. Any transfer on it starts at least 500 s
after its solve, so only moving nothing meets the limit. `test_transfer_waits_for_a_late_contact_if_no_newer_plan_can_arrive`
requires the move in the same world. The plan itself arrives before the contact opens.

## One round in 100,000 s with a downlink of 1 Mbit/s
The job of that lead was not recorded. Six real runs of the built-in scenario with that downlink, each aggregator and two uplink rates reached
their target, in 108 to 1,311 s.

## The server's step ignores a satellite's own `tiles_per_s`
The manual charges the step at `training.flops`, which is one value for the fleet, and the planner, the debit and `check` agree with it.
Only [a notice about its default](bugs/unused-key-rules-wrong.md) was wrong.
