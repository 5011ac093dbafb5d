# Manifests and functions gave other images and labels than a directory

## Symptom
The independent tests of the inputs and of the leads found nine cases. All ended with exit status 0.

| Input | Result | Cause |
|---|---|---|
| A `path` that starts with `#` | The row was dropped. | It was taken for a comment. |
| A manifest's sheet without numbers | Another sheet was read. | Every table was assumed to have a number. |
| Labels of a `(str, Enum)` | Classes were merged. | NumPy cut `str(member)` to the length of its value. |
| The labels `1` and `1.0` | Two classes | Only an NPZ file's labels were converted. |
| The label `-1` | A class | Only an NPZ file's labels were tested. |
| A masked array | No-data was trained on. | `np.asarray` drops the mask. |
| A Pillow image with an orientation | Rotated pixels | It was encoded without its tag. |
| Equal images in another row order | Another model | Their order was that of the rows. |
| An alpha band in another row order | Other bands | Every nth row was sampled. |

## Fix
An item is encoded as the file that it stands for, with its orientation tag and its `.msk` file, and the decoder of files reads that.
Its other values become the cells of a manifest. `datasets/labels.py` has the rules for labels. Equal images are ordered by their pixels,
and then by their rows' other values. The alpha band is judged on all images, also in a directory.

A line that starts with `#` is a row if its path is a file of the source. If `path` is not the first column, that does not settle
whether the `#` belongs to the cell, and the row is refused. A sheet with a path is no sheet of notes, so two such sheets are refused.

## Other options
- Refusing every row with `#` would break manifests in which rows are commented out.
- Sorting the rows by `path` would fix their order, but a function's items have no path, and a renamed file would change the model.
- Putting the placement into the cache key would decode all images again after each edit of it. Equal images are ordered after the cache.

## Cost
A source whose first image has an alpha band is decoded once more. The cache has 8 more bytes for each row, and a new version. A stored
run keeps its images, and `is_format_8_reading` reproduces them if its files must be rebuilt.

## Test
`tests/datasets/test_source_equivalence.py`. Its property test generates directories, and compares all that a run stores of the data set
through three manifests and two functions in different orders.

## A regression of that fix
The independent test of the fix noticed that a model of format 8 with the classes `0.0` and `1.0` had no outputs for the same source, whose
classes are now `0` and `1`. The training ranges in its file, which are found by the class's name, no longer applied either. Both now accept
the name with decimals, at no measurable cost. The tests have `with_decimals` in their names.
