# `report` failed in a notebook

## Symptom
As a shell command in Jupyter or Colab, `report` ended with a `ValueError` from matplotlib.

## Cause
A notebook exports `MPLBACKEND=module://matplotlib_inline.backend_inline`. matplotlib validates that name when it is imported, and
refuses it if the package is not installed in this environment.

## Fix
The command sets `MPLBACKEND=agg` before the import. The figures use no backend, and the Python API never imports matplotlib.

My first version removed the variable around the import, in the report's writer. That is longer, and in a notebook's own process it
could have disabled the user's inline plots.

## Test
`test_the_plotting_backend_of_a_notebook_is_ignored` in `tests/report/test_run_report.py`.
