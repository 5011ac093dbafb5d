# A module that extends `sys.path` broke `resume` and grids

**Found by** the independent test of the clients.

**Symptom.** `resume` raised `KeyError`, and a grid marked every run as failed because "the code changed".

**Cause.** The search for the user's modules reads `sys.path`, and so finds more of them after the import. Both commands compared a result from before it with one from after it.

**Fix.** A launch always describes the code after it has loaded it, which is what `run` recorded. A grid's worker restores `sys.path` after the run, and
records the further modules as files that the run has read. That has no cost.

**Rejected.** Ignoring the added directories would drop those modules from the job id, and stored runs would report them as removed.

**Test.** `tests/jobs/snapshot/test_indirect_imports.py`.

**A variant,** found by the test of the fix. An earlier `launch` described the code before importing it, so `resume` said that such a module "has been added".
For a run of format 4 or earlier, it now accepts and records an unrecorded module outside `import_directories`. An edit of that module before the first `resume` cannot be detected.

**A regression of that,** found by the independent test of the late fixes. It also accepted a module that was added on `PYTHONPATH` during the stop, and the accuracy fell from 0.60 to 0.37.
The exemption now omits `PYTHONPATH` and the directories of the recorded modules (`test_resume_of_an_earlier_run_refuses_a_module_added_on_pythonpath`).
