# A native library's output broke `--json`

**Found by** the independent test of the clients. A policy called `scipy.optimize.linprog` with `disp`, and the solver's log preceded the JSON object.

**Cause.** The commands replaced `sys.stdout`, but not descriptor 1.

**Fix** (`cli/user_code.py`). They also redirect the descriptor, and flush the C library's buffers before they restore it. It costs nothing.

**Test.** `test_native_output_goes_to_standard_error` in `tests/cli/test_plugin_side_effects.py`.

**Regressions.** The first version crashed with a closed standard output, sent `plan --output /dev/stdout` to standard error, and missed exit handlers.
The test of the fix found all three, and the same test file covers them.
