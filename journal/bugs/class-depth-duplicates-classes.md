# `data.class_depth` made classes of a second spelling and of `unlabeled`

## Symptom
The independent test of the fixes found it. `SPLIT/CLASS/{east,west}` is refused with the advice to set `data.class_depth`. With
it, `train/SeaLake`, `test/sea_lake` and `pred/unlabeled` were three classes.

## Cause
The key bypassed all inference, including the merging of splits, although it only states the level.

## Fix
The labels at that level go through inference's `_merge_split_labels`, and `unlabeled` is skipped. Spellings that differ between
regions are refused, and so is a split's only directory if it may be a class of its own.

A run that 0.3.0 started keeps that release's classes, with or without the key. The refusals of layouts that were added since
no longer apply to it, because no `data.class_depth` reproduced the classes that it had merged.

## Failed attempts
A notice named the doubtful classes, but left the accuracy wrong. Treating every parent as a split was rejected: it would merge
`upper/A` with `lower/a`, and skip a region that has one class.

## Cost
Directories must be renamed for `upper/A` beside `lower/a`, and for a real class `unlabeled`. A directory such as `valid` or `test`
beside the classes is still a class, with a notice, because the key is the only way to say so.

## Test
`test_class_depth_*` and `test_stored_run_keeps_its_inferred_classes` in `tests/datasets/test_directory_layouts.py`.
