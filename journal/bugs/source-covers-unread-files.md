# Files that no run reads broke a source, and ordinary manifests were refused

**Found by** the independent test of the inputs. Every run of a grid failed with "an input file or the code changed" if the output was below `data.source`. A dangling link without a row refused the source.
So did zip members that start with `./`, decomposed accents in file names, and a class named `none`.

**Cause.** The fingerprint, the cache key and the loader each listed everything below the source. A row's path had to equal a name byte for byte. `none` counted as an empty cell in any letter case.

**Fix.** `list_source` omits the product's own runs and grids, and all three use it. The fingerprint covers files only, so the parent directory of an output does not change it.
Hashing only the manifest's rows was rejected: it leaves class directories unfixed, and the listing would still race with a grid that deletes its stores.
`experiment.json` was rejected as the mark of a grid, because a user's class directory may have such a file. `input_files` still lists everything, since code may read an earlier run's model.

A path is looked up as it is, and then in its normal form. `none` and `NONE` are labels. `None` is still refused, now with the cause, because Python writes it for an unlabelled image.

**Cost.** Two more `stat` calls for each directory of a source.

**Tests.** `tests/datasets/test_manifest_spellings.py`, and `test_grid_works_with_its_output_inside_the_source`.
