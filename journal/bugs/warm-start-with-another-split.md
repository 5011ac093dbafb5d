# A warm start with another split was scored on its model's training images

## Symptom
The independent test of the fixes found it. With another `data.split_seed`, or a model with `data.split_by_tile` and other tiles
than the run's, about 70% of the held-out images were training images of `training.initial_model`. Accuracies were inflated.

## Cause
A model file recorded neither its split nor its source.

## Fix
Each image has an id: a hash of its pixels at the default tile size with all bands, under a fixed seed. A model file records
the 256 lowest ids of its training images and its split's settings, and inherits the records of its initial model. `load_inputs`
refuses a run that holds out a recorded id, and names those settings. Another source shares no id, so it is accepted.

A file of 0.3.0 has no record, but its pixel statistics identify its training split. They are compared with those of this source
under the file's tiles, for the run's `data.split_seed` and for 0, and a match supplies the record.

A run that 0.3.0 started is not checked, so it resumes. A lost model file is rewritten without records if its logged hash has none.

A factory that loads one of this package's files with `safetensors` gets the same check. An audit hook cannot see that native read, so
`loaded_files.py` wraps the library's readers while the trainer is built. The first version wrapped the PyTorch function that maps the file, and
missed `safetensors.numpy`, `load(bytes)`, and a second run in a process whose import had read the file. The metadata is now remembered for the factory
and its loaded weights. Opening a file only for its metadata does not count.

## Rejected options
- Adopting the file's seed overrides an explicit key, and gives every cell of a grid over `data.split_seed` the same split.
- One hash of the source misses a source with one more image. All ids take 200 kB in each EuroSAT model version.
- The first attempt rewrote old files only when it wrote the results. The leader also rewrites the newest one.

## Cost
2.8 kB per record in each model file, so `model_sha256` changes for equal weights. Cached data sets are rebuilt once.
`data.split_by_tile` decodes the source twice, and a file of 0.3.0 may load two more data sets. A source that was extended
was [refused at first](extended-source-refuses-warm-start.md). An empty replacement host
cannot tell that 0.3.0 started its job, and so refuses such a warm start.

## Still open
- Another program's file, a copy in another format, and weights that were read before the trainer is built, as by a script. No fix is possible: the product receives only tensors, and equal
  tensors can come from any split or source. Refusing them all would refuse every pretrained model.
- A file of 0.3.0 whose `data.split_seed` is neither below 128 nor the run's, or whose source has changed. Its statistics can confirm a seed, and
  `find_split_seeds` tries those 128 at the cost of one more decoding, but there are 2^32. Statistics that are merely close prove nothing: those of a disjoint
  sample of the same images differ only sqrt(1 / 0.3) = 1.8 times as much as those of another split.
- The sample misses an overlap of a share p of the training images with probability (1 - p)^256: 8% for p = 1%, and
  10^-40 for another split of the same source.

## Test
`tests/training/models/test_initial_split.py`, and `test_lost_model_is_rewritten_without_split_records` in
`tests/compat/test_stored_runs.py`. `tests/known_issues/test_warm_start_split.py` shows the first two open cases.
