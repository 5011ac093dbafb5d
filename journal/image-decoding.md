# Reading what the writer saved

## Problem
Only 39 of 54 encodings from common libraries came back with their writer's pixels, and the others
exited 0. A no-data value of -9999 in 1% of the pixels set the 0.5th percentile, compressed the real
values into a few levels, and lowered accuracy from 0.625 to 0.098. The tests had used only the
libraries that the reader uses, so they shared its assumptions.

## Decoder
| Option | Result |
|---|---|
| rasterio (GDAL) at run time | The reference for GeoTIFF, but 107 MB installed. Not built. |
| Pillow for all but TIFF | Reduces 16-bit color PNG, PPM and JPEG 2000 to 8 bits. |
| **tifffile, imagecodecs and Pillow, with rasterio in the tests** | No new dependency at run time. Every lossless case of the test matrix is exact. |

The matrix found one more fault: tifffile drops LERC's validity mask, so NaN reads as a number. Such
files are refused. EuroSAT RGB and the 13-band sample keep their fingerprints.

## The fourth band
GDAL, tifffile and Pillow all write an 8-bit, 4-band TIFF as RGB plus alpha, whether the band is
near-infrared or opacity, so no tag can decide.

- Always keeping it adds a constant band to ordinary RGBA files, and breaks sources that mix RGB and RGBA.
- Deciding for each image gives a water tile, whose near-infrared band is 0, three bands.
- **Deciding once, from 32 to 63 evenly spaced images**: the band is data if a quarter of its samples
  lie strictly between their image's lowest and highest value. The choice is stored as the model's
  `bands`, so `predict` repeats it. PNG was first exempt, since it defines its alpha; see input-trial.md.

## No-data
Masks are applied before resizing, since an average that includes -9999 cannot be repaired. An area
with no valid sample needs some value. Zero is a strong feature, and the data set's mean would need a
second pass and a value in the model file. The image's own band mean needs neither; the three were not
compared for accuracy. On three classes with -9999 in 1.25% of the pixels, test accuracy is 1.0, as
without them.

Arrays cannot declare no-data. A key for it would leave the default wrong, so the conventional fill
values are masked when no other sample is below half of them. That condition keeps full-range int16
data and ocean depths intact.

## Axes and directories
"The shorter end axis is the bands" misread 13 x 8 x 8 patches. Two equal axes are now the image;
otherwise the shorter end must also leave the squarer image, or the file is refused.

A list of exact split names made `train_set` and `test_set` the classes. Names are now matched by word,
and because `train_station` is a class in scene data sets, a level with other names counts as splits only
if they share a class or the others have no subdirectories. `REGION/CLASS` and `CLASS/SEASON` have the same
shape. The documented layout first won, with a notice. Both are now refused (input-trial.md).
