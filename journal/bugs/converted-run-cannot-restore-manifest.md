# A converted run could not restore its manifest

## Symptom
The independent test of the operator's tools found it. After one flipped bit in `inputs/manifest.json`, a run that 0.4.0 had begun
exited 2 for ever, although its originals were unchanged.

## Cause
A rebuilt snapshot was accepted only if its id was the job's. A converted run keeps an id that does not follow from its snapshot.
The rebuild also used the newest readers, since the reader version was only in the lost manifest.

## Fix
Each start writes the reader version, and a hash of the manifest's file names, to `run.json`. The rebuild uses those readers, restores
what a run of 0.3.0 had recorded, and accepts a snapshot with that hash and the accepted settings.

A first attempt rebuilt every run with the readers of a resumed one. That failed an existing test, because `has_unknown_split` is
computed only at a first start. A run of format 8 or later therefore repeats its first start.

## Other options
Repeating the conversion's comparison is impossible: the first `resume` replaces the older hashes in `run.json`.

## Cost
Two fields in `run.json`. A run that format 8 converted has them only after one more start with an intact manifest. The hash is exact,
so an edited comment in a module also prevents this rebuild.

## Test
`tests/compat/test_restored_inputs.py`.
