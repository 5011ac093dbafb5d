# A TIFF without the Photometric tag had its first band inverted

## Symptom
The independent test of the fixes found it. A mean of 40 became 216. In a WhiteIsZero file of several pages, only the
first was inverted.

## Cause
tifffile's default for the absent tag is WhiteIsZero, which the fix in tiff-photometric-misread.md trusted.

## Fix
The tag itself must say so, and every page is inverted.

## Cost
None.

## Test
`test_only_a_tagged_tiff_is_inverted_and_then_on_every_page` in `tests/datasets/test_image_interpretation.py`.
