# Two of GDAL's no-data declarations are ignored

**Found by** a review of the suspected bugs, which reproduced it.

**Symptom.** Pixels that `NODATA_VALUES` or the mask inside a JPEG file marks are read as data. GDAL masked 256 pixels,
and the product none.

**Cause.** `datasets/decoding.py` reads neither that metadata item nor the bytes after the JPEG stream.

**Fix.** A pixel is no-data if all its bands equal `NODATA_VALUES`, from the TIFF tag or from `.aux.xml`.
`datasets/jpeg.py` reads the compressed bit mask to which the last four bytes of a JPEG file point.

**Wrong guess.** The first version required one bit per pixel, and refused a mask that was 43 pixels wide. GDAL does not
pad the rows, but it sizes the buffer as if it did.

**Cost.** New runs on such images have other tiles. A stored run [keeps its own](corrected-readers-strand-runs.md).
Only the bit order that GDAL writes is read.

**Test.** `test_nodata_values_are_masked` and `test_mask_in_a_jpeg_file_is_applied` in
`tests/datasets/test_gdal_files.py`.
