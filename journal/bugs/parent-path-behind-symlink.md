# Behind a symbolic link, `../contacts.csv` read another file

## Symptom
The independent test of the inputs found it. One scenario file gave two results, depending on the path that named it.

## Cause
`os.path.abspath` removes `..` as text, before links are followed.

## Fix
`make_path_absolute` follows a link only where `..` comes after it, for the scenario's own path too.

## Other options
Resolving every link would store a link's target in the run, and read the suffix of the target, which often has none.

## Cost
None.

## Test
`test_parent_of_a_link_is_that_of_its_target` in `tests/constellation/test_input_interpretation.py`.
