# A private input became readable, and the cluster's secret could be stored

## Symptom
The independent test of the guards found that a file of `input_files` with mode 0600 was stored with mode 0444. It also read that
`input_files = ["."]` stores the cluster's secret and etcd's `key.pem`.

## Cause
`publish_file` set mode 0444 after writing, whatever the umask was.

## Fix
`publish_file` creates its file with the final mode, to which the umask applies. Every file of a `FileStore` has mode 0400.
A first start refuses a listed file whose content is the secret or the key that follows from it.

## Other options
Copying the original's mode is not enough. A file may be private through its directory, decoded images have many originals, and a
host that fetches a file has no original. Mode 0700 for `inputs/` would make `Path.exists` raise for other users' readers.

## Cost
Another user can still check a run, but needs a `chmod` by its owner to copy or resume `inputs/`. A start with a secret reads each
listed file of at most 64 KiB once more.

## Test
`tests/jobs/test_private_inputs.py`.

## The fix was incomplete
The independent test of the fix found that a new run linked the decoded images of an older cache, which still had mode 0444. A cached file
that others can read is now written again before it is linked, which costs one write of it. A `chmod` would also have changed the older
runs that link to it. The test is `test_readable_file_of_the_cache_is_not_linked`.
