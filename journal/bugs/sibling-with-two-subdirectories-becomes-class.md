# `images/CLASS` beside `docs/figures` and `docs/logos` gave the classes `docs` and `images`

## Symptom
The independent test of the clients found it, and the same for `data/SPLIT/CLASS` beside `runs/train/exp1` and `exp2`.

## Cause
A directory with several named subdirectories was read as a class if all its siblings were like it.

## Fix
The siblings no longer matter: any such directory is refused. Dates, numbered scenes, splits and one named subdirectory
below a class are still read. A run that 0.3.0 stored skips this check, and so keeps its classes.

## Other options
sibling-directory-becomes-class.md and sibling-with-subdirectory-becomes-class.md compared the siblings. That
cannot work: this tree has the shape of `A/east A/west B/north B/south`, where `A` and `B` are the classes.

## Cost
That valid tree now needs `data.class_depth = 1`. Two test cases that expected it to be read now expect that.

## Test
`test_ambiguous_class_level_is_refused` and `test_named_subdirectories_need_class_depth_unless_the_run_was_stored` in
`tests/datasets/test_image_interpretation.py`.
