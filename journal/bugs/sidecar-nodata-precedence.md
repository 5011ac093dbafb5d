# A sidecar's no-data value was added to the TIFF tag's, and applied to all bands

**Found by** the independent test of the clients. Samples that GDAL reads as data became their band's mean.

**Cause.** GDAL keeps one value for each band, and prefers the sidecar's. The decoder ignored the band, and always applied the tag too.

**Fix** (`datasets/decoding.py`). The sidecar's value replaces the tag's in the bands that declare it. Runs that started before format version 7 keep their tiles.

**Cost.** Cached data sets are decoded once more.

**Test.** `test_sidecar_nodata_replaces_the_tag_in_its_own_bands` in `tests/datasets/test_exported_sources.py` compares the masks with GDAL's.
