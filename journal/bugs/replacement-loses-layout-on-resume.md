# A replacement host of a run of 0.3.0 crashed at the next `resume`

**Found by** the independent test of the fixes: "expected a broadcast of 598 bytes, got 558".

**Cause.** [The first fix](replacement-has-other-model-layout.md) read the layout from the log before the host waited for host 0 to restore it.

**Fix.** It is read after that wait (`runs/run.py`).

**Cost.** None.

**Test.** `test_host_that_waited_for_the_log_takes_its_model_layout` in `tests/end_to_end/host_resume/test_log_identity.py`.
