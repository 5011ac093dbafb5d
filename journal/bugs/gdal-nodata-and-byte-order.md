# Three kinds of GDAL file were decoded wrongly

**Found by** the independent test of the clients: 12 of 1,250 generated files differed from GDAL's reading. Two are [no bug](../input-suspicions.md).

| Symptom | Cause | Fix |
|---|---|---|
| The omitted segments of a sparse GeoTIFF were valid zeros. | tifffile replaces a no-data value with 0 if its smallest type does not cast safely to the samples' type. That includes 32767 in `int16` and the lowest `float32`. | The decoder sets the fill value. |
| A palette image had the wrong pixels masked, in JPEG 2000, BMP, PNG and TIFF. | The no-data value in `.aux.xml` was compared with the colors. | It is compared with the indices. |
| A big-endian 24-bit sample of 1 was read as 256. | GDAL 3.10 writes the low byte first in such a file. | It is refused. Reversing the bytes would misread a writer that follows the header. |

**Cost.** A palette JPEG 2000 file is decoded twice, and cached data sets are prepared once more. Runs that started before format 6 keep their tiles.

**Test.** `test_omitted_segments_of_a_sparse_geotiff_have_no_data` and the next two in `tests/datasets/test_exported_sources.py`.
