# Images with an offset on different bands were mixed

**Found by** a review of the suspected bug that declared offsets are ignored.

**Symptom.** An image with the offsets 0, -5, -5 was accepted beside one with -5, -5, -5.

**Cause.** The offsets and scales of an image were compared as a set, without their bands.

**Fix.** A value that not every band has is described with its bands. An offset that all images share is still not applied,
which is no bug: the percentiles and means of each band remove it.

**Cost.** Such a source is refused, even if `data.bands` omits the bands that differ.

**Test.** `test_declared_offsets_are_compared_band_by_band` in `tests/datasets/test_gdal_files.py`.
