# `data.bands` hid a mix of band counts

## Symptom
The independent test of the clients found it. In a mix of 13-band and 12-band Sentinel-2 files, `data.bands = [3, 7, 11]` selected B11 in some images and B12 in others. `predict` had the same gap.

## Cause
Band counts were compared after the selection.

## Fix
`require_source_bands` compares the counts before the selection, in the source and in `predict`, for which the model records `source_band_count`. Grayscale, RGB and RGB+NIR may still be mixed. Runs that 0.3.0 began are read as before.

## Failed attempts
None.

## Cost
A mix is also refused if the selected indices mean the same in all files, which the files do not show. Cached data sets are decoded again once. Models of 0.3.0 lack the count, so `predict` cannot compare it.

## Test
`test_selected_bands_need_equal_band_counts` and `test_prediction_needs_the_band_count_of_the_training_data` in `tests/datasets/test_image_interpretation.py`.
