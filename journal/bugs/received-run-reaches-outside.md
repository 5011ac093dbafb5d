# A received run made its readers use files outside it

## Symptom
The independent test of the guards found it. With hidden links named `.report.html.PID.tmp`, `report` replaced any file of the
recipient. With `summary.json` as a link, it copied a private JSON file into its page. A link to `/dev/zero` made `check` grow until
it was killed, and a grid's `experiment.json` could name the run `../../other`.

## Cause
`replace_file` derived its temporary name from the process id, and the callers opened it without `O_EXCL`. Only outputs were tested
for links, and no input was.

## Fix
The temporary name has 64 random bits, which covers every caller. `require_contained_files` walks a run or a grid before `status`,
`check`, `events`, `report`, `predict` and `open_run` read it, and refuses a special file or a link that leaves the directory.
`read_grid_manifest` accepts only a plain name as `run_id`.

## Other options
- `O_NOFOLLOW` in each reader would miss linked directories, and SQLite, NumPy and pandas open files themselves.
- Creating the temporary file with `O_EXCL` does not suit the caller that makes a hard link there.
- `resume` does not walk the directory. It executes the run's code anyway, and an owner may have linked a store to another disk.

## Cost
One `scandir` for each directory, and no `stat` for a regular file. A run with a link to another disk must be copied with `cp -rL`
before it is read. A regular file of any size is still read whole.

## Test
`tests/report/test_received_run.py`.
