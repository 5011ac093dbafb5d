# `ground.terminal_count` changed a run with a contact table

**Found by** the independent test of the clients. The run said that the key had no effect, yet a value of 6 gave another model, in 10.24 s instead of 8.29 s.

**Cause.** The choice of narrow broadcasts divided the ratio of the rates by the stations times that key.

**Options.** A constant of 2 would keep all results with the default, but describes no table: with one uplink it halves the asymmetry.

**Fix.** The number of uplinks is the sum of each station's most simultaneous contacts in the table. `calibrate` and the memory estimate chose their recipes from the `[ground]` keys even with a table, and now use the table. A run that began before format 9 keeps its recipes.

**Cost.** Two sorts of the uplink rows for each list of recipes. A new run with a table and slow uplinks can choose other broadcasts than before.

**Test.** `test_uplink_asymmetry_comes_from_a_contact_table` in `tests/training/test_recipes.py`. It used to expect two uplinks for a table with one.
