# A comment in an input table made `resume` refuse the run

## Symptom
The independent test of recovery appended a `#` line to the fault table, and got exit status 2.

## Cause
The hash of a text input skipped only blank lines.

## Fix
`jobs/table_comments.py` removes the comments of tables, ION plans, TLE and KVN files first. A file without comments
keeps its hash. A stored hash that covers comments is still accepted for the unchanged file, and `resume` then stores
the new one.

A later review found that the comments of XML files and workbooks still counted. XML comments outside CDATA sections are
now removed. Of a workbook, only the header and cells of the table are hashed, so saving it again changes nothing either.

## Other options
Skipping every line that starts with `#` is wrong: NumPy writes its header as a comment, a first column of notes may
start so, and so may a line in a quoted cell. A changed table would have kept its hash, also in the cache of grids. The
table reader therefore decides which lines are data.

## Cost
A table with a `#` is parsed once more. A run of an earlier release whose table had comments must be resumed once before
they are edited.

## Test
The tests with `comment` or `hashed` in their names in `tests/jobs/test_input_identity.py`.
