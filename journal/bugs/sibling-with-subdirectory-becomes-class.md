# `images/CLASS` beside `docs/figures` still gave the classes `docs` and `images`

## Symptom
The independent test of the fixes found it. The fix in sibling-directory-becomes-class.md missed it. `test/paris`
and `test/rome` beside `train/CLASS` became classes too.

## Cause
Only a sibling without any subdirectory counted as unlike, and only an unlabelled split was compared with the others.

## Fix
Any sibling without several named subdirectories counts, as does any held-out split that shares no class.
`CLASS/SPLIT/NAME` throughout is read again.

## Cost
A data set whose test classes all differ from its training classes needs `data.class_depth`.

## Test
`test_ambiguous_class_level_is_refused` in `tests/datasets/test_image_interpretation.py`.
