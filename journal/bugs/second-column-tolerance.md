# Some contradicting second columns were accepted

**Found by** the independent review of the reader fixes.

**Symptom.** `end_s` of 60060.25 passed beside 60300.25, as did `light_s` of `0.000` or empty beside hundreds of milliseconds. `1.2E+09` beside 1234.5 Mbps was refused.

**Cause.** A relative tolerance applied to timestamps, the resolution came from the parsed float, and empty cells were skipped.

**Fix.** The resolution comes from the written digits, timestamps tolerate only that and floating-point error, and a value beside an empty first cell is refused.
`7` and `7.0` count as rounded to an integer, since that is how a rounded float is printed.

**Cost.** Such a table needs an edit. Started runs resume.

**Test.** The two tests of the written precision in `tests/constellation/test_input_interpretation.py`.

**A regression,** found by the independent test of that fix. Timestamps tolerated only the error of float64, so a second column that had passed through float32 was refused.
They now tolerate four such roundings, which is 0.02 s after one day (`test_second_time_column_in_float32_is_accepted`).

**`light_s = 0` beside 250 ms** still counted as rounded to an integer. A zero now has the finest resolution of its column, and a column with only `0` or `0.0` is exact
(`test_zero_has_the_resolution_of_its_column`). Taking every zero as exact would refuse a rounded column, in which pandas prints 0.00 as `0.0`.

**A second regression.** The test for a printed float32 counted an exponent's characters as digits, and so refused `5.43212e+06` ms beside 5432.117 s. The independent test of the fixes found it.
Only the mantissa counts now (`test_second_time_column_with_an_exponent_is_accepted`).
