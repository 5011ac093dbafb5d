# Ctrl-C during the command's imports printed a traceback

**Found by** a [review of leads](../leads-of-several-hosts.md).

**Cause.** The handler is in `main`, which runs after its module's imports.

**Fix.** The entry point blocks SIGINT during those imports, and `main` unblocks it inside its handler.

**Cost.** The interrupt waits for the imports. An editable installation needs a reinstall for the new entry point. The interpreter's own start precedes it.

**Test.** `tests/cli/test_interrupts.py`.
