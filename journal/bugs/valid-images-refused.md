# 12-bit JPEG files and LERC files with an alpha band are refused

**Found by** a review of the suspected bugs, which reproduced it.

**Symptom.** The first is "not a recognized image format", and the second is said to have NaN pixels.

**Cause.** Pillow decodes only 8-bit JPEG. GDAL stores a binary alpha band as a LERC mask, and `_refuse_lerc_masks`
takes every mask for NaN.

**Fix.** imagecodecs decodes a JPEG file whose samples do not have 8 bits. Pillow still reads its size and orientation,
from a copy of the header that states 8. `datasets/lerc.py` assembles the strips or tiles of a page with an alpha band.
Each has that band as a mask, as a plain band, or not at all if it is opaque. The last case had failed as a "corrupted
strip".

**Cost.** None. LERC with NaN is still refused, as the manual says.

**Test.** `test_12_bit_jpeg_is_read_upright_at_full_depth` and `test_lerc_file_with_an_alpha_band_is_read` in
`tests/datasets/test_gdal_files.py`.
