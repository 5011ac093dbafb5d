# `resume` accepted an edit of a dynamically imported module

**Found by** the independent test of the clients.

**Symptom.** A network that was loaded with `importlib.import_module` was edited. `resume` continued, and the accuracy fell from 0.56 to 0.17.

**Cause.** `run.json` covered only the modules that import statements name.

**Fix.** It also records the hashes of the user's other modules in `sys.modules`, once the model and the planner are built. `resume` compares those that both launches have loaded.

**Cost.** One pass over `sys.modules` in a launch with custom code.

**Second fix.** That missed a module that is first loaded during the job, or that never enters `sys.modules` (`runpy`). An audit hook now sees each source file
that the launcher or one of its forks executes, and durably writes its hash to `modules/` first. `resume` looks for the file relative to the scenario's first module,
so the project may move, and then at its old path.

**Rejected.** Keeping every version that a run has executed: after an edit during the job, no version would resume. Refusing an absent file: libraries execute
temporary ones. The first test passed without the fix, because the launcher also calls `train` to count its operations.

**Cost of the second fix.** An audit hook in processes with custom code, and one synced file per such module.

**Left.** Older runs have no records. A record that a full disk refuses is skipped. A compiled extension counts only if the launcher has loaded it.

**Test.** `test_resume_accepts_only_the_unchanged_module` and `test_resume_compares_a_module_that_only_the_job_imported` in `tests/jobs/snapshot/test_indirect_imports.py`.
