# The table reader

## Problem
Tables come from spreadsheets in any locale, and may have hundreds of thousands of rows. The worst
outcome is a silent misread: `1.200` tiles is 1200 in a German file and 1.2 in an English one.

## Decision
One reader on the standard `csv` module, with NumPy converting whole columns. pandas was not tried:
it needs the delimiter, header row and decimal mark as arguments, which is the hard part, and
importing it would slow the start of every run. The header is the first row that has the required
columns under some delimiter. The decimal mark comes from the first number that allows only one
reading; without one, an ambiguous cell is refused with its row.

| 500,000 contacts, on a busy machine | Read | Convert four columns |
|---|---|---|
| Commas and decimal points | 1.5 s | 0.4 s |
| Semicolons and decimal commas (cell by cell) | 2.0 s | 2.3 s |

## What generated variants found
Four sample tables and one scenario were rewritten in 273 ways (encodings, delimiters, titles,
number formats, dirty cells). None was misread and none crashed. Two ordinary forms were refused
and are now accepted: an extra `Remarks` column, and `skew = "SHARDS"`. Other unknown columns stay
errors, because a misspelt class or `battery_wh` column would otherwise be dropped silently.

## What researchers' own files found
Generated variants respell a clean table. They missed forms that change its meaning, which exited 0:

| Form | Was read as | Now | Rejected option |
|---|---|---|---|
| `#sat0,sat1,...` | A new satellite, which turned all eclipses off | A comment. Refused if the same `#` name is in a data row. | Refusing every full-width `#` row: commenting out a row is ordinary. |
| `Rate (Bps)` | Bits, since case was ignored | Units are parsed and converted in decimal arithmetic. | Refusing other units: `Mbps` is the usual header. |
| `2.000` between tabs | 2 | Ambiguous, unless another cell decides. | Assuming thousands: `%.3f` writes the same text. |
| A row cut short | Zeros | An error when a missing cell is read. | Refusing at once: rows often omit a trailing note. |
| `GSAT-30` | A station | A satellite. Other `gs` words are stations, with a notice. | Only `gs` plus digits: `gsKiruna` would silently become a satellite. |

A count decides its own mark where only one reading is whole (`1.250`). One convention remains:
`"2,000"` as a count in a comma-separated file is 2000, which is what English spreadsheets write.

A seeded property test over six locales and four delimiters then found that `1 000,000` was called
ambiguous, because two different group marks were allowed in one number. Writing the unit tests showed
that `Forest (%)` matched the class `Forest`. Of 313 new generated variants of five tables, two were
worth a change: OMM ids written as `0.0` were refused, and a contact id with an invisible character
became a second node.

Workbooks are converted to CSV text, so one reader serves both. openpyxl loads each twice, for values
and for formulas: a formula that was never evaluated has no value, and would otherwise be a count of 0.
