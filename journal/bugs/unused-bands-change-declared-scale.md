# An alpha band made equal declared scales differ

## Symptom
The independent test of the fixes found it. `run` and `predict` exited 2 for GeoTIFFs with scale 0.0001 in their three data
bands, if only some had an alpha band. 0.3.0 accepted them.

## Cause
Since 4a035c5, scales are compared band by band. The decoder described them before an alpha band, or one that `data.bands`
omits, was dropped.

## Fix
The decoder returns the declared values, and `describe_scaling` describes those of the bands that `select_bands` keeps.

## Cost
None. Runs of formats 1 to 3 keep the description of 0.3.0.

## Test
`test_only_selected_bands_declare_a_scale` in `tests/datasets/test_gdal_files.py`.
