# Inputs and environments that failed

A trial with other people's files and installations found these. Each had a script that reproduced it.

## Truncated JSON

With `PYTHONUNBUFFERED=1` and a slow reader, `plan --json` wrote 65,536 of 4,124,446 bytes and exited 0. The
progress timer's `SIGALRM` ends a blocked `write` early, and an unbuffered text stream ignores the short count.

Replacing the timer with a thread is unsafe, because commands fork. Blocking the signal in `print_json` would
leave every other `print` exposed. So the command puts a line buffer under both streams, which retries short
writes. `DirectoryDisk` had the same kind of fault above 2 GiB, for writes as well as reads.

## Keys without an effect

A sweep of `ground.uplink_rate_bps` over a contact table showed that the rate "does not matter".

| Option | Verdict |
|---|---|
| Record which keys a run reads | It knows the answer only after the run, and hashing reads every key. |
| Refuse in the loader | A stored scenario or an `init` template lists every key, and a variant may use one later. |
| A table of rules, applied to `--set` and `--vary` | Chosen. A grid refuses a key only if none of its runs uses it. |

Two rules need the tables' content. `mixed_incomes` overrides the allowance of all 600 satellites, so a sweep
of `energy.allowance_wh_per_orbit` there was the same trap. The table must be extended by hand for a new key.

## Workbooks

XlsxWriter saves 0 for each formula and sets `fullCalcOnLoad`. My first fix refused every formula in such a
workbook. That was too strict: openpyxl sets the flag too, and a saved value other than 0 was then refused although
it was right. Now only an empty value, or 0 under that flag, counts as uncalculated. A true 0 under the flag is
refused, and a stale value other than 0 is accepted. openpyxl reports an absent flag as true, so the reader looks
at the XML itself. The cell is refused only if a column that is used contains it, so a `Total` formula is harmless.

## EXIF orientation

After the rotation was applied, two equal images still got the probabilities 0.34852701 and 0.34852710. BLAS
rounds the rows of a batch differently. `predict` now evaluates one image at a time.

## conda-forge's PyTorch beside OR-Tools

PyTorch 2.4.1 from conda-forge loads libprotobuf 28, and the OR-Tools wheel its own libprotobuf 33.

| Tried | Result |
|---|---|
| Import PyTorch, then OR-Tools | Abort: "File already exists in database" |
| Import OR-Tools first | Segmentation fault. I had expected this to work. |
| Load OR-Tools with `RTLD_DEEPBIND` | The same abort |
| Solve in a child interpreter | Works |

The child lives as long as its thread, since a plan has hundreds of solves. It is used only where the
environment has a `libprotobuf.so`, so other installations pay nothing. Testing whether PyTorch is already imported
would not do, because the second order fails too.

## PyTorch from `pip install --target`

A package counted as installed only below `site-packages`, so all of PyTorch was parsed as the user's code. The
fingerprint now also reads the `RECORD` files on the import path. A test for any `.dist-info` directory would be
wrong: with `--target .`, the user's own modules lie beside it.

## Minimum versions

The trial named typer, msgspec and grpcio. Installing every dependency at its lower bound, with
`uv pip install --resolution lowest-direct`, and running the tests found a fourth: cryptography 43 and 44 lack
`group_order`, which only runs on several hosts use. Later, a run led from orbit found a fifth: with SciPy 1.14 it
failed on 64-bit indices. Repeat that installation after any new use of a library.
