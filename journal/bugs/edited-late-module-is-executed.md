# A late module that was edited during the job was executed without a comparison

**Found by** the independent test of the module comparison. A restarted satellite imported the edit. Accuracy was 0.316 instead of 0.3605, and `check` passed.

**Cause.** `runs/module_records.py` hashed a file only if it had no record. The same held for a module that an import statement inside a function names: it was hashed only at the launch.

**Fix.** Each process compares a module before each execution. On a difference, it stops its launcher with exit 2, also on one host. It raises no exception, which the user's code could catch.
A plug-in may regenerate a module at one path, so a file is exempt once a process of the job writes it, or renames a file that it wrote to it.

**Cost.** One SHA-256 of the file for each execution, and an empty marker in `modules/` for each generated module.

**Left.** The audit hook does not see another program's writes, so a module that a subprocess regenerates with other code counts as edited.

**Test.** `tests/jobs/snapshot/test_edited_modules.py`, and `test_hosts_refuse_a_late_module_that_is_replaced_during_the_job` in `tests/end_to_end/deployment/test_module_comparison.py`.
