# `resume` with read-only stores spent the whole horizon

**Found by** the independent test of the operator's tools. Every satellite was silent, and the run finished without another round.

**Cause.** Only the run's top directory was tested for write access. A store that cannot write is a disk fault, which the job tolerates.

**Fix.** A launcher exits 2 if none of its stores is writable (`jobs/outputs.py`). Refusing a single such store would turn one failed disk into a failed job.

**Failed attempt.** Testing only the directories missed read-only journals.

**Cost.** None.

**Test.** `tests/runs/test_resume_refusals.py`.
