# ION's `add contact`, `delete contact` and `quit` were skipped

**Found by** a comparison with `ici/utils/ionadmin.c` of nasa-jpl/ION-DTN (591a9bd).

**Symptom.** They got the notice for unknown commands, so the contacts differed from ION's.

**Cause.** ionadmin selects a command by its first letter. The reader knew only the letter alone.

**Fix.** Words that start with `a`, `c`, `d` or `q` mean that command. There is no cost. Runs that started before format 6 keep their reading.

**Test.** `test_ion_command_is_selected_by_its_first_letter` in `tests/constellation/test_input_interpretation.py`.
