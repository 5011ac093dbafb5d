# The tutorial's `plan` ranked `none` first

**Found by** the independent test of the clients.

**Symptom.** For `split_mesh`, `plan` predicted 1,044 s for `none` and 1,247 s for `planned`. The runs took 11,311 s and 853 s.

**Cause.** The forecast stopped scheduling after 160 epochs, of which 126 only waited for absent classes. The cost model, which covers the rest, is unreliable in that state:
from snapshots with equal progress it predicted between 580 and 4,900 s.

**Fix.** Only epochs with a round or a transfer count towards the 160, up to 640 epochs in all. This forecast now schedules all 448 epochs, which end at about 8,500 s.

**Cost.** A forecast that mostly waits schedules up to four times as many epochs. The limit on hops is unchanged, and still ends the forecasts of 600 satellites.

**What remains.** The cost model's error is not corrected. It still affects a job that waits for longer than these limits.

**Test.** `test_forecast_schedules_beyond_the_idle_epochs_of_a_cohort_that_lacks_classes` in `tests/planning/forecast/test_tutorial_forecast.py`.
