# An extended run kept its first forecast

**Symptom.** A run ended at a horizon of 10 s, and `resume` took it to its target. Its summary had no predicted time, and named the old horizon as the reason.

**Cause.** `forecast.json` was written only if it was absent, and a forecast ends at the stopping limits.

**Fix.** The file states the limits that it was made for. Each launch deletes it if they differ from the job's, and then forecasts again. A file of an older version states none, and is replaced too.

**Rejected.** Deleting the file where the limits are changed. Host 0 can also learn new limits from the log, and a crash could separate the two steps.

**Test.** `tests/jobs/preview/test_forecasts.py`.
