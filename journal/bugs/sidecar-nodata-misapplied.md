# A no-data value in `.aux.xml` masked the wrong pixels

**Found by** the independent review of the reader fixes.

**Symptom.** Empty sparse and WhiteIsZero TIFF files were trained on and scored. A 1-bit image had no mask.

**Cause.** Only the TIFF tag filled omitted segments, and the value was compared after inversion or scaling to 8 bits.

**Fix.** The sidecar's value also fills omitted segments, and is compared with the stored samples.

**Cost.** Cached data sets are prepared again. Runs of formats 1 to 5 keep their tiles.

**Test.** `test_sidecar_nodata_refers_to_stored_samples` in `tests/datasets/test_exported_sources.py` compares with GDAL.
