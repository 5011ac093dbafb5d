# `resume` did not restore the deleted models of a finished run

- **Found by:** an independent test, as a lead.
- **Symptom:** after `models/` of a finished run was deleted, `check` reported `tensor-file-lost`. `resume`
  printed the summary and left it so, although `tensors/` had every version.
- **Cause:** only a run that writes its results linked the models, and a finished run does not write them again.
- **Fix:** `resume` on a finished run restores each version that only one of `models/` and `tensors/` still has,
  if that copy is intact. It replaces no file, and leaves a read-only directory alone.
- **Rejected:** letting `check` accept an absent file in `models/`. A finished run promises each version there.
- **Cost:** `resume` on a finished run replays the log once more.
- **Test:** `test_resume_restores_the_deleted_models_of_a_finished_run` in `tests/runs/test_lifecycle.py`.
