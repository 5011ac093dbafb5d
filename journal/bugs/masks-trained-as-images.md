# `CLASS/masks/` was trained on as images

## Symptom
The independent test of the clients found it. Half of every split was binary masks.

## Cause
Masks were recognized only by a suffix of the file name, or beside an `images/` directory.

## Fix
A subdirectory of masks, labels or annotations makes the tree ambiguous.

## Cost
A valid tree of this shape needs `data.class_depth`, which `resume --set` accepts for a stored run.

## Test
`test_ambiguous_class_level_is_refused` in `tests/datasets/test_image_interpretation.py`.
