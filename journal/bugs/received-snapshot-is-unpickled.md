# `resume` unpickled the snapshots that came with a run

## Symptom
The manual admitted it, even for a run without user code. The independent test of the guards also found that a snapshot with a valid
checksum could stop `resume`: one named an absent module, and two exchanged files gave a false violation of P2.

## Cause
A snapshot had only a checksum. Its key named neither the folds nor the libraries, and errors of `pickle.loads` were not caught.

## Fix
An HMAC-SHA256 replaces the checksum. Its key is a file of the user's in the cache directory. A snapshot from elsewhere, or of format 8,
fails that test and the log is replayed. The key of a snapshot now has the folds' types and the versions of Python, msgspec and NumPy.
A pickle that does not load is ignored too.

## Other options
The folds hold dozens of classes, so a typed encoding would have to follow each change of them. An unpickler with an allowlist would
still let a sender forge the verified state of the log.

## Cost
After a move to another machine, or the deletion of the cache, the first `resume` replays the whole log.

## Test
`tests/storage/test_log_snapshots.py`.
