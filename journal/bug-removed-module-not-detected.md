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
`test_removed_or_added_module_is_refused` in `tests/runs/test_input_identity.py`.
