# The user's own images, placement and splits

## Problem

Papers in this field place real images by geography, and evaluate on official splits. A run could do neither: it split every
source again, and a tile was a random crop of a random image of its class. Any satellite could hold any image.

## Decisions

**Tile ids stay as they are.** A class owns a range of ids, in satellite order. The protocol, the planner and the checker rely on
that, so the manifest adds only one array, `Dataset.tile_images`: the training image of each id. The stored inputs hold it beside
the images. Restoration and `resume` therefore need no new code. The alternative, row numbers as ids, would turn each satellite's
few ranges into one range per tile in every log entry. It was not built.

**A tile is the center of its image**, as for validation and `predict`. Resizing the whole image to a tile would give training
and evaluation different scales.

**The cache holds decoded pixels, not the placement.** Its key has the paths, labels and splits. The placement depends on the
fleet and the seed, and is computed on each first start. It enters `Dataset.fingerprint`: otherwise two manifests with equal counts
but exchanged images would share cached segments.

**Paths must be in the listing of `data.source`.** The cache key and a grid's fingerprint cover exactly that listing. An absolute
path, `..` or a hidden file could be edited without either noticing.

**Coordinates.** The nearest point of one orbit's tracks is no pass: consecutive equator crossings of one satellite are about
2,700 km apart. The nearest point of a whole day's tracks would make the owner almost independent of geography in a large fleet.
So the search takes the latest orbit with a pass within 500 km. The 500 km are an assumption (45 degrees off nadir), not a measurement.

**Without placement columns, each class is divided in proportion to the skew's shares**, as in the usual Dirichlet partition.
Scaling to equal totals per satellite would erase much of the skew when one class is scarce, and has no solution for some shards.

**A class without a validation or test row is refused.** Its recall would count as 0, and lower every accuracy. Taking validation
images from the training rows would break both "the split is kept" and "each training row is one tile".

**Warm starts.** A model file has a sample of 256 training ids, and for a drawn split the range of training hashes. A stated split
has no range, so moving one unsampled image from `train` to `test` would go unnoticed. All ids would add 8 MB per million images to
every model version. The file instead has hashes of the training set and of the held-out set. If either is unchanged, nothing can leak.

**A function as the source runs once, in a forked process, and its images go to a temporary file.** Decoding reads an image up
to three times, in forked workers. Indexing the user's data set there would exclude generators, repeat random transforms, and fork
the state of libraries such as HDF5 and PyTorch. With the file, the cache key can be the hash of the images, so a stale entry is
impossible. The cost is that every new run calls the function, on one core, and needs disk space for the source's pixels.

**A region's accuracy** is the mean recall of the classes that the region has. With all classes, a desert would get a recall of 0
for forests. The summary also has each region's image and class counts, because regions are not equally difficult.

## Scale

`benchmarks/manifest_scale.py` loads 8 x 8 PPM files at the default tile size, and places them by coordinates on 600 satellites.
Each figure is one measurement on two cores that other work shared, so the times are upper bounds. The peak is the resident
memory of the loading process, without its two decoding workers. Training on the million rows was not measured.

| Rows | Resized pixels | First load | Peak | Cached load | Peak | Placement |
|---|---|---|---|---|---|---|
| 100,000 | 0.12 GB | 45 s | 0.62 GB | 1.5 s | 0.28 GB | 0.8 s |
| 1,000,000 | 1.2 GB | 523 s | 6.62 GB | 14.7 s | 1.80 GB | 2.8 s |

Time and memory grow about linearly. The first load peaks at 5.5 times the resized pixels, a little above the factor of 5
that `_check_memory` assumes.

Decoding is what takes the time: in a profile of 100,000 rows, 83% of the samples were reading, decoding and resizing single images, mostly inside Pillow.
That runs on every core, so it was left as it is.

## Images that exceed memory

They were first refused, on the guess that chunked statistics would round differently and change existing results. That guess was wrong. The
variance is an exact integer sum, a band's percentile does not depend on the other bands, and scaling treats each pixel separately.

So there is one path. Every array of all images comes from `allocate_array`, which maps a temporary file if five copies would not fit into memory, and every
operation on it runs in chunks. The cache entry has the pixels after its record, since a MessagePack value ends at 4 GiB. The fingerprint is still
the hash of the old encoding, because the job ids of older runs contain it. It was unchanged for the synthetic images, EuroSAT RGB and EuroSAT's 13 bands.

In the test, 61 MB of resized images load under an emulated limit of 34 MB, and Python's allocations stay below that limit. No data set above a machine's real memory was loaded.
The list of the images stays in memory, and so did an NPZ until [a later fix](bugs/inputs-exhaust-memory.md).

## An image that is listed twice

Within one split it is accepted, with a notice. Refusing it would refuse real archives, in which open water or a black border gives
equal pixels, and two satellites may well capture the same scene. Dropping the row would break the rule that each training row is one tile.
