# One empty sparse GeoTIFF made a source exit 2

**Found by** the independent test of the clients.

**Cause.** GDAL stores no strip of only no-data. tifffile reads a page's single strip whatever its byte count.

**Fix.** A page without stored bytes is filled with its no-data value, and so is skipped. There is no cost.

**Test.** `test_sparse_geotiff_without_a_segment_has_no_data` in `tests/datasets/test_exported_sources.py`.
