# A parcel was refused because of an income fault that had not begun

**Found by** the independent test of jobs led from orbit. A `low_income` fault that began 5 s after a job's end changed its mission time from 244.1 to 486.9 s, because the leader did not send the deciding checkpoint.

**Cause.** A plan is admitted with the forecast margin, but the account stored the true margin up to the plan's deadline. `admit_loads` admitted parcels, standbys' steps and amendments from that.
It had a reason: a plan is executed as a whole before the hops that end within it. A hop that is admitted later can therefore move the shutdown before an action that has already taken place.

The trials had 48 runs of 4 satellites with at most 1 Wh above the reserve, and an income fault on all of them. The model had 200 MB in 20 of them, and 1 GB in the others.

| Option | Result |
|---|---|
| Admit hops from the forecast margin, and change nothing else | `below-reserve` for 4 of 13 factors in the test's job. |
| Refuse a hop only if it conflicts with an executed action | Not built. Large parcels would still depend on the later income. |
| The plan withholds the energy to relay for the whole epoch | Safe, but 28 of the 48 runs lost updates, even with a factor of 0.9 for 3 s. |
| **The plan withholds the energy to relay four models over the slowest link** | Chosen. No run with 200 MB changes. With 1 GB, 18 of 28 lose 1 to 5 of about 25 updates. |

**Fix.** `Account.allowance` holds the forecast margin and the withheld part of it. A load is admitted from that margin, less the income that has been lost by its end.
After a fall of income, the plan stops at the reserve plus the withheld part (`find_plan_stop_s`). Debits and parcels go on until the true shutdown. An amendment keeps the stop of its first plan.

The independent test of that fix added one unused contact of 9,600 bit/s. The plan then withheld its whole margin, and a fall of 10% failed 4 of 5 rounds, with every battery 17 Wh above its reserve.
At most half of the margin is now withheld (`tests/runs/test_small_income_fall.py`). The 48 trials were not repeated with that limit.

**What remains.** The true margin still decides if the parcels of one satellite and epoch cost more than is withheld and the battery then runs out in that epoch, or if a disk fault has rolled the account back in it.
A link that `slow_link` has slowed to 1% shows the first case, in `tests/known_issues/test_parcel_hops.py`. The alternative would be a battery below its reserve. `check` cannot see a wrong refusal, since no refusal is recorded.

**Cost.** The updates above, at most one epoch for each fall of income. Two floats in the account of a satellite with a `low_income` fault (format 9). Other jobs do not change.

**Tests.** `test_parcel_does_not_depend_on_the_later_income` and `test_check_finds_a_plan_that_draws_the_energy_of_a_parcel` in `tests/execution/test_low_income.py`.
