# Some lookups of a declared file used the original

## Problem

A policy took a number from files in `input_files`, in 18 different ways. Each run was extended once after the files had
been edited, and once after they had been deleted. Three ways did not get the stored value, 9:

| The code | Python | Edited | Deleted |
|---|---|---|---|
| Counts the results of `Path.glob("*.txt")` | 3.13 | 3 | 0 |
| Reads the file if `os.access` allows it | 3.11 | 9 | 0 |
| `pkgutil.get_data` | 3.11 | exit 2 | exit 2 |

The first two printed the usual notice, that the run continues with its stored inputs, and then ran another job. `glob.glob`
has the same defect for a pattern whose last part is literal, because it tests that part with `os.path.lexists`.

The hook replaces attributes of `os`. From Python 3.13, `Path.glob` calls `os.scandir` and `os.lstat` (3.14: `os.path.lexists`)
through a class that bound them when `glob` was imported. The suite had run only on 3.11.

## Options

- Redirect `os.lstat`. That would cover `lexists`, but `redirect_path` calls it through `os.path.realpath`, and `realpath` would
  then read a link that the original is not. Not built.
- Refuse a listing of an edited directory from the audit hook. That is safe, but breaks the promise that the run continues. Not built.
- Redirect `os.access`, `os.path.lexists`, the loader's `get_data` and the attributes of `glob._StringGlobber`. Chosen.

From 3.13, `Path.glob` and `Path.iterdir` build their results from `DirEntry.path`. That was a path in the temporary
directory of links, which differs between starts. `StoredListing` gives the entries their original paths.

`tests/jobs/test_stored_inputs.py` passes on Python 3.11, 3.13 and 3.14. `_StringGlobber` is private, so run that test on each new version.

## What stays

`pkgutil.iter_modules` lists the original directory of a package that is not in `input_files`. The modules are stored, but a
deleted one is no longer found (9, then 3, then 0). The manual says to list such a directory.
