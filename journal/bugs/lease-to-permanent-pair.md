# `planned` leased the job to two satellites that could never finish it

**Symptom.** The fleet is like Planet's: 207 satellites with one terminal and 1,000 tiles each, twelve stations, and uplinks of 250 kbit/s. With
`conv_net` and a target of 0.9, `planned` gave the lease to one satellite, which swapped tiles with its partner all day. It ended at an accuracy of 0.56, where
`none` reached 0.84. With a pretrained ResNet-18 it missed a target that `none` reached in nine hours.

## Cause
Tracing the search on seed 0 showed these prices:

| Candidate | The search's price | What the scheduler and the predictor gave |
|---|---|---|
| The ground leads, no move | 39,545 s, raised to 79 rounds of the next real round's length | A progress of 0.15 after 59,800 s |
| A lease, no move | 8e10 s | |
| A lease, and tiles travel with the leader | 46,918 s | A progress of 5e-9 after 26,700 s |

A leader's path covers at most 1.5 orbits. If no path finishes the job by then, the path search ranks the paths by extending their gain in a straight line.
That value, 39,223 s here, is no time: progress on a small stock converges to a limit, and the pair's tiles had a limit far below the target. Yet the cost model
took it as the price of the stock, bounded only by the time on ideal data. The ground was priced by the real scheduler and the lease by nothing, so the lease won.

The forecast hid the error, because it took the same value for the part that it had not scheduled. It predicted 62,782 s after scheduling
26,700 s without progress. A lease is reviewed for slowness only after 1.45 times its prediction, which was 68,000 s.

## Fix
`planning/verification.py` corrects the search's best candidate. If that delays it, the other aggregator's best is corrected too, and the better one wins. The
forecast uses the same corrected time. For a path that ends before the job, `planning/stock.py` follows the leader's real contacts over a longer timeline. The price is the lesser of two:

- the predictor's time on the tiles that the leader collects;
- the time to complete the stock, if newly met satellites keep supplying tiles at their mean rate.

There is no new constant. Where the path does finish, the first price agrees with it: 5,995, 6,015 and 6,189 s against 6,041, 6,088 and 6,251 s in `pairwise`.

| First search, seeds 0 to 2 | Ground (s) | Lease before (s) | Lease now (s) |
|---|---|---|---|
| `conv_net` | 115,000; 152,000; 168,000 | 46,800; 50,000; 41,500 | 1e11; 3e8; 1e6 |
| ResNet-18 | 54,000; 72,100; 59,600 | 23,000; 27,700; 19,700 | 7e10; 5e8; 326,000 |

## Results
On real runs that pass `check`, `planned` now executes the same job as `none`, and moves nothing. Both policies gave these figures:

| Model | Seed 0 | Seed 1 | Seed 2 |
|---|---|---|---|
| `conv_net`: the accuracy after a day, below the target | 0.835 | 0.836 | 0.810 |
| ResNet-18: seconds to the target | 36,229 | 29,024 | 29,639 |

**The examples are unchanged.** The forecast's scheduled epochs have the same samples, transfers and deadlines before and after the fix, at equal charges. That was compared
for the nine scenarios of `orbit.toml` on seeds 0 to 2 and for 14 of `lab.toml` on seed 0, with 1,000 tiles a satellite unless a table sets the counts.

## What failed
The second test case was `rings` with `links.cross_plane_share = 0.004`. Its stock needs more than 1.5 orbits, and is right: real runs took 13,145 and 18,292 s.

| Option | Result |
|---|---|
| Put the predictor's price into the search itself | In that `rings`, the search then preferred an action without a stock, once with another algorithm, although the tiles still travelled. Verifying only the winner leaves every accepted lease as it was. |
| Only the first of the two prices | It gave 9e6 and 1e7 s there, since some classes arrive after the timeline. The ground led at first, and seed 0 took 18,753 s instead of 13,145 s. |
| Extrapolate the growth of the whole stock | Not built. The pair's stock grows at the link's full rate for 13,000 s, from the partner alone, so a shorter timeline would accept the lease again. Only tiles from later members count. |
| Forecast `planned` and `none` completely before the first epoch | Not built. It is the only exact rule, but one forecast takes 4 to 25 s of CPU time in these scenarios, and the run would wait for it. |

With both prices, that `rings` was priced at 16,900, 23,700 and 24,400 s on seeds 0 to 2, which then still included the training after the stock's completion.
The lease won on the first two seeds, and lost to a ground price of 24,300 s on the third. The ground's price is far too low there: its scheduled rounds had reached a progress of 0.015 after 5,000 s.
A later search can still grant the lease, as in the run of 18,753 s.

## Still open
The search prices moves with the cost model, so `planned` can still have a later forecast than `none`. That happened in 3 of 61 random fleets of 12 to 60 satellites, by factors of 1.13, 1.69 and 1.95,
and by 1.09 in `sparse` on seed 1. In the case of 1.69, the cost model takes satellites that pass within one period as present together, and so overrates a floor.
Only scheduling the candidates could end that. [Roll-outs](../roll-outs.md) have since done so, and replaced the verification above.

**Tests.** `tests/planning/search/test_verification.py`.

## With roll-outs and growing kernels

These are the seconds to the target at commit 1d097019. The ResNet-18 is that of `benchmarks/plain_resnet18.py`.

| Model | Policy | Seed 0 | Seed 1 | Seed 2 |
|---|---|---|---|---|
| ResNet-18 | `none` | 23,933 | 36,532 | 32,373 |
| | `planned` | 23,933 | **70,748** | 36,074 |

With `conv_net`, both policies run the same job and reach the target on all three seeds, in a geometric mean of 10,657 s.
So `planned` reaches every target, but its move of 712 tiles on seed 1 nearly doubles the time. That loss was not traced.
Every run passed `check`. That one was repeated for its verdict at bd051f14, with the same result.
