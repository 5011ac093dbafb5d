# A corrupt 8-bit PNG was accepted

## Symptom
The independent test of the clients found it. A PNG whose second half was zeros decoded as half black, without an error.

## Cause
Pillow's `load` ignores the checksums of the pixel data.

## Fix
The decoder calls `verify` first. Runs that 0.3.0 began are read as before. Formats without a checksum cannot show such damage.

## Failed attempts
None.

## Cost
One CRC pass over each PNG.

## Test
`test_png_with_a_zeroed_tail_is_refused` in `tests/datasets/test_image_interpretation.py`.
