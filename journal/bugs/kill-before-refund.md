# A kill between a hop's charge and its refund keeps the charge (open)

**Found by** the independent test of the fixes to the energy of hops. A drained relay refused a hop, and SIGKILL fell before the refund. After `resume`, `energy_wh` was 4.104 Wh instead of 4.096.
After a second kill, the relay's valid gauge was deleted as stale, which counted as an unscheduled fault and moved the mission time by 3 µs. The model was the same, and `check` passed.

**Cause, as read.** `ChargeWriter` never refunds the loads of an earlier term, since they may have been debited. `discard_stale_gauges` takes each remaining charge for a debit.

No fix has been tried. A repeated call that is refused again suggests that no debit exists, but an old disk could give the same answer. There is no test yet.
