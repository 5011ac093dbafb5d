# A plug-in's `os.chdir` moved the results

**Found by** the independent test of the clients. With `os.chdir` in a policy's module, `run --output run` printed `run` and wrote `project/run`.

**Cause.** The commands kept their relative paths while they imported the user's code.

**Fix** (`cli/user_code.py`). They make the paths absolute first, and restore the working directory afterwards. Restoring it right after the
import would have been shorter, but would break a module that later opens its own files by relative names.

**Cost.** `plan` and `calibrate` print the absolute path of their output.

**Test.** `test_outputs_ignore_a_changed_working_directory` in `tests/cli/test_plugin_side_effects.py`.

**A regression.** The first version restored the directory by name, so a finished run exited 2 if that directory had been renamed. It now uses a descriptor.
