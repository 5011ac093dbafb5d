# Some contradicting second columns were accepted

**Found by** the independent review of the reader fixes.

**Symptom.** `end_s` of 60060.25 passed beside 60300.25, as did `light_s` of `0.000` or empty beside hundreds of milliseconds. `1.2E+09` beside 1234.5 Mbps was refused.

**Cause.** A relative tolerance applied to timestamps, the resolution came from the parsed float, and empty cells were skipped.

**Fix.** The resolution comes from the written digits, timestamps tolerate only that and floating-point error, and a value beside an empty first cell is refused.
`0` and `0.0` still count as rounded to an integer, since that is how a rounded float is printed.

**Cost.** Such a table needs an edit. Started runs resume.

**Test.** The two tests of the written precision in `tests/constellation/test_misread_inputs.py`.
