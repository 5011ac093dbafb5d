# `init --set data.landcover_classes=...` wrote invalid TOML

**Found by** the independent test of the clients. The file had `landcover_classes = [value]`, and the exit status was 0.

**Cause.** `format_value` cut the prefix `value = ` from the output of `tomli_w`, which writes a dictionary as a `[value]` section.

**Fix.** It writes an inline table. **Cost.** None.

**Test.** `test_template_with_a_table_value_loads_back` in `tests/scenario/test_loader.py`.
