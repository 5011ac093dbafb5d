# An exported CSV contact plan did not read back exactly

**Found by** the independent test of the clients. 205 rows read back as 134, with larger light times, and the job took 4.4314 s instead of 4.4184 s.

**Cause.** A computed link continues in a new row after at most 600 s. The reader joins adjoining rows that have one rate.

| Option | Why not |
|---|---|
| Never join adjoining rows | A hop must fit into one row, so a user's table with a row for each time step could carry no large model. |
| Join only rows with equal light times | The same for a table with ranges. And neighbors in a plane can have equal light times. |
| Export a tiny gap between the rows | The times would not be exact. |

**Fix.** The export marks such rows in a column `is_separate`, and the reader splits at their starts. Tables without the column are read as before.

**Cost.** One optional column, which is written only if a row needs it. Earlier releases ignore it with a notice.

**Tests.** `test_csv_export_keeps_adjoining_rows_separate` and `test_only_marked_rows_stay_separate` in `tests/constellation/formats/test_contact_formats.py`.
