# Moving facts into the log loosened `check`

**Found by** an independent comparison of the checker with release 0.4.0.

**Problem.** The summary now follows from the log, and the checker compared it with the log. Release 0.4.0 compared it
with the history. Wherever nothing compared the log with the history, a wrong entry passed together with its summary.

| What passed | Rule now |
|---|---|
| A `Charge` with a load that no satellite debited, so a higher `energy_wh` | `summary-mismatch` in an undisturbed run |
| A `min_reserve_margin_wh` below that of the debits | The same |
| A scheduled fault in a scenario without faults | `fault-mismatch` |
| A fault of host 0 that the log lacks, if any host had no inventory (unverified) | `fault-mismatch`. Only the history of a host without an inventory can arrive late. |
| A debit without a `Charge` in a resumed run of an older format | `unmetered-debit` once the log has any `Charge` |
| Any `missing_tile_counts`, if the log lacked the inventory of host 0 | `summary-mismatch` |

A run is *undisturbed* if it has one term, no unscheduled fault and no gap. Otherwise, a process can die between a charge
and its debit, and the meter must keep the charge.

**Options for the first rule.**

1. Apply it in `check_history` too. 3 of the 31 seeds from 3,000,000 failed. The simulator injects real failures without
   recording an `UnscheduledFault`, so its runs probably only look undisturbed. I did not trace the three.
2. Apply it only where a summary exists, as release 0.4.0 did. Chosen. 14 real runs in orbit with 3 to 20 random faults of
   all ten kinds were all undisturbed, and passed. None of them had a refused action.

**Tests.** The last four of `tests/checker/summary/test_orbit_summary.py` cover the first four rows.
