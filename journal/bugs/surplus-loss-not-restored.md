# A loss that only surplus epochs reported was not restored

**Found by** the independent test of the core. A job was killed while its deciding checkpoint was on its way, and a satellite's tiles were
deleted. `resume` exited 4 with 300 restorable tiles missing.

**Cause.** The ground polled after the target only if there was a fault schedule, or a failure in a committed epoch.

**Fix.** It also awaits a satellite whose provisional report has a loss that the committed chain lacks (`protocol/leading/stopping.py`).

**Rejected.** Polling after every resume would change undamaged results. Awaiting every provisional loss, the first attempt, would make a
job without an archive wait for losses that it already knows, since reports repeat them.

**Cost.** This decision reads entries that no bundle has delivered, as it already read the fault schedule. It adds epochs only once training has ended.

**Test.** `test_loss_that_only_surplus_epochs_report_is_restored` in `tests/protocol/orbit/test_job_end.py`.

**A regression,** found by the test of the fix. Without an archive, a job waited until its horizon for a dead satellite whose lost tiles had no copy. It now awaits only
tiles that are retained or in a transfer (`test_surplus_loss_without_any_copy_is_not_awaited`).
