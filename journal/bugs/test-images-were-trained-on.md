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
