# Suspected bugs of inputs and experiments that are none

| Suspicion | Result |
|---|---|
| Four-band YCbCr JPEG 2000 differs from GDAL's reading. | It does, but GDAL 3.10.3 is the one that errs. Of the written values 40, 120, 200 and 90, the product reads 37, 119, 199 and 90, and GDAL 36, 119, 199 and 0. `test_four_band_ycbcr_jpeg_2000_has_the_written_values` pins this. |
| A contact that `--until-s` cuts keeps the whole contact's mean rate. | A run also uses that rate at every moment of the contact. With the mean of the shorter interval, the exported plan would give another run than the scenario. |
| `ratios.csv` counts a run that hit the horizon as `horizon_s`. | The run is known not to reach the accuracy by then, so that is its lower bound, and `ratio_bound` and `missed_count` mark it. The time of its last commit would rank a run higher the sooner it stalled. The manual now names the value. |
| From 200 satellites on, `validate` and `run` share no forecast. | `validate` simulates fewer epochs of a large fleet. Sharing would slow it down or coarsen the run's forecast, and neither result is wrong. The docstring of `jobs/preview/forecasts.py` was, and is corrected. |
| A declared offset is ignored. | One that all images share is removed by the normalization. Different ones are refused, now [band by band](bugs/band-offsets-compared-as-set.md). |
| The tab-separated count `120.250` is read as 120,250. | A count is an integer, so that is its only valid reading, and it is what a German spreadsheet writes. It is refused once another cell, such as `5.5`, shows a decimal point. The manual now says so. |
| Tiny JPEG COGs differ from GDAL's reading by up to 25 levels. | Those were YCbCr images of noise, and the product's pixels equal Pillow's. The mean error against the written pixels is 23.5 for both the product and GDAL. On a smooth image, the two differ by at most 2. |
| The ION reader may differ from ionrc(5) and `ionadmin.c`. | Units, directions, `@`, registrations and implied reverse ranges agree. [Command words](bugs/ion-command-words-skipped.md) did not. Three differences stay: `0100` is decimal here and octal there, a confidence above 1 is accepted, and a start of `0` with another stop is refused, since the manual and the source disagree on it. |
| The HDTN reader may differ from HDTN's `router.cpp`. | The keys, the directions, the fallback to `rate` in Mbit/s, the unlimited rate 0 and the default `owlt` of 0 agree. A missing rate, node or time is 0 there, and refused here. Times are relative, as without HDTN's `--use-unix-timestamp`. |
