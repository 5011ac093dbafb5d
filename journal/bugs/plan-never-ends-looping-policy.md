# `plan` never ended a policy that loops

- **Found by:** the independent review of the known issues.
- **Symptom:** `plan` ran forever with a custom policy that loops. Conversely, a worker whose policy waited for
  an external solver was limited to 300 s, whatever `cluster.stall_timeout_s` said.
- **Cause:** a worker stalled only if it used no CPU time, and `plan` computed its main forecast in no worker.
- **Fix:** a worker publishes each call of a custom policy or predictor in shared memory (`limit_call`). Its
  parent ends it if one call runs or is blocked for `cluster.stall_timeout_s`, as the launcher does with a
  leader. Waits for the CPU do not count. With such code, `plan` computes its forecasts in a worker.
- **Rejected:** a timer signal interrupts neither a loop in C nor a deadlock. A limit for the whole worker
  would end long forecasts and calibrations.
- **Cost:** one fork in `plan`, and a few microseconds per call. The trial round has the same limit for local
  training and for a custom server step.
- **Still open:** a loop in an import, a constructor, a factory or a model's first passes. These run in the command's own process.
  A first attempt in a worker would run the user's code twice, a model hub's client can fail after a fork, and a download may
  outlast the timeout. A limit on CPU time spares the download, but ends a factory that pretrains or fits a projection: no timeout
  separates that from a loop.
- **Second fix:** a loop that begins only in a pilot's round is ended. With a custom model or algorithm, the limit applies to each
  update, server step and evaluated chunk there, and to the trial round's evaluation. `calibrate` has none, because its rounds can
  be far larger than the job's.
- **Test:** `tests/jobs/preview/test_plan_timeouts.py`, and the tests of `limit_call` in `tests/base/processes/test_parallel.py`.
