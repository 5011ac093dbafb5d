# Subdirectories such as years became the classes

## Symptom
The independent test of the inputs found it. `part1/Forest/{2019,2020}` and `part2/River/{2019,2020}` gave the classes
2019 and 2020.

## Cause
Each split was labelled alone, so its only class was stripped as a wrapper. Any split with two directories could define
classes.

## Fix
The splits are compared. The tree is refused if one's wrapper is another's class, if their wrappers differ, or if an
unlabelled split or one of scenes has classes of its own.

## Cost
A valid tree of this shape needs `data.class_depth`, which `resume --set` accepts for a stored run.

## Test
`test_ambiguous_class_level_is_refused` in `tests/datasets/test_image_interpretation.py`.
