# `resume` accepted an edit of a dynamically imported module

**Found by** the independent test of the clients.

**Symptom.** A network that was loaded with `importlib.import_module` was edited. `resume` continued, and the accuracy fell from 0.56 to 0.17.

**Cause.** `run.json` covered only the modules that import statements name.

**Fix.** It also records the hashes of the user's other modules in `sys.modules`, once the model and the planner are built. `resume` compares those that both launches have loaded.

**Cost.** One pass over `sys.modules` in a launch with custom code.

**Left.** A module that is first loaded during the job, or that never enters `sys.modules`, is not covered. Older runs have no such hashes.
A fix needs every child process to report its imports, and was not attempted. `tests/known_issues/test_user_code.py` has the expected failure.

**Test.** `test_resume_accepts_only_the_unchanged_module` in `tests/runs/test_indirect_imports.py`.
