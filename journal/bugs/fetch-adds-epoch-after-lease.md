# Fetching a model added an epoch after a lease had ended the job

**Found by** the independent test of the fixes. The summary gained one epoch and 1 s of mission time.

**Cause.** [The first fix](model-fetch-changes-finished-run.md) only cancelled the polls, and relied on the stopping rule to end
the job again. A stop that came from a lease does not follow from that rule, and a short epoch on the ground still fitted.

**Fix.** After such a `Continuation`, the leader repeats the revoked `Finish` at once if the limits are unchanged (`protocol/ground/leader.py`).

**Cost.** None.

**Test.** `test_fetching_a_model_adds_no_epoch_after_a_lease` in `tests/end_to_end/host_resume/test_host_consent.py`.
