# SIGTERM to every process of an in-process run was reported as a failure

**Found by** the independent test of durability, which stopped a run as a service manager does. It exited with 1 and a traceback, where real processes exit with 130.

**Cause.** The launcher saw its engine's death before it tested its own signal.

**Fix.** An engine that dies of SIGTERM counts as an interrupt. Testing the launcher's own signal would have covered only one order of the two signals. It has no cost.

**Test.** `test_sigterm_that_reaches_the_engine_before_the_launcher_interrupts_the_run`.
