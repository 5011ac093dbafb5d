# Test images could be training images, and a seed did not fix the split

## Symptom
The independent tests of the inputs and of the leads found three cases:

1. A warm start was tested on its training images if a function yielded them as `float32`.
2. With `data.bands = [0, 1, 2]`, a scene's RGB file was in `train` and its file with a fourth band in `test`.
3. A function that calls `torch.utils.data.random_split` gave each run another test set.

## Cause
An image's id is the hash of all its resized bands, in a type that depends on the source's. And only Python's and NumPy's generators were
seeded before a function was called.

## Fix
1. If every sample of a source is an 8-bit level in another type, or such a level divided by 255, its ids are those of the 8-bit images.
   The data set also keeps the ids of format 8, with which an earlier model file is compared.
2. With `data.bands`, the selected pixels are compared too. A manifest with such a pair in two splits is refused. The same leak existed
   in the automatic split, which now skips the held-out image with a notice.
3. PyTorch is seeded too. The import hook that the user's models already had does that without importing it.

## Other options
- Moving the held-out image to the training split would make that split depend on `data.bands`, and break the ranges in model files.
- Hashing all images as floats would change the id of every image in every model file.

## Cost
A source of case 1 is decoded once more, and any other source without 8 bits decodes its first image twice more. Images that were
normalized in another way are still not recognized, and a generator that a function seeds from entropy is still not detected.

## Test
The last five tests of `tests/datasets/test_source_equivalence.py`.

## Two regressions of that fix
The independent test of the fix found both.

**One added image hid the leak.** The ids of 8-bit images were all or nothing for a source. After one image with other values was added, no
id matched those of the initial model, and a warm start was tested on its training images. Each image is now converted by itself. Its ids
of both formats may then be equal, so a model file is compared with the ids that match more of its record, not with the first that match any.
The tolerance also gave one id to all images with values below 0.01, so level 0 must now be exact. A float image of only zeros and ones is
taken for the levels 0 and 255.

A source is decoded once more if any image lies within 0 to 255 in another type, which now includes reflectances from 0 to 1.

**`data.bands` refused distinct images.** The selected bands were compared after resizing to the tile size. With `data.tile_size = 4`, two
different SeaLake images of EuroSAT were equal, and the automatic split skipped such images. They are now compared at the default tile
size, like the ids. With `data.bands` and another tile size, that decodes the source once more.

The tests are `test_id_of_an_image_does_not_depend_on_the_others` and the two that follow it.
