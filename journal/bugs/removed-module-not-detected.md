# `resume` continued after an imported module was deleted

## Symptom
The independent test of recovery deleted a module that a policy imports with a fallback. The run went on with another
value.

## Cause
Only modules in both the stored and the current description were compared.

## Fix
A removed or added module is a change. Format 1 recorded no modules, so none counts as added there.

## Cost
Installing a helper module as a package in the middle of a run counts as its removal.

## Test
A run now stores its modules, so `resume` continues with the stored one instead of refusing.
`test_removed_module_is_still_imported_and_an_added_one_is_not` in `tests/jobs/test_input_identity.py` requires that the
deleted module's code runs again, and that an added module's does not.
