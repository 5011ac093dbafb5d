# A directory beside the data set changed the classes

## Symptom
The independent test of the inputs found it. `data/{train,test}/CLASS` beside `figures/` gave the classes `data` and
`figures`.

## Cause
The first level with two directories was taken for the classes, unless they shared two subdirectory names.

## Fix
A directory with several named subdirectories may itself hold the classes. The tree is refused if that directory has
splits, if a sibling has no subdirectory, or if a sibling shares one.

## Other options
Choosing the larger directory would be another guess: `images/CLASS` beside `docs/` has the same shape as one class with
subdirectories beside one without. Refusing every named subdirectory would refuse a form that the manual promises.

## Cost
A valid tree of this shape needs `data.class_depth`, which `resume --set` accepts for a stored run.

## Test
`test_ambiguous_class_level_is_refused` in `tests/datasets/test_image_interpretation.py`.
