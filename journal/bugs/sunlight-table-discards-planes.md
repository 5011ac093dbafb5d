# A sunlight table changed the label skew

**Found by** the independent test of the clients. With a contact table of `sat0` to `sat7` and `plane_shards`, adding `constellation.sunlight` gave eight class mixes instead of two.

**Cause.** The Walker orbits were dropped as unnecessary once a table supplied the eclipses. They also supply the planes.

**Fix.** The satellites keep their orbits, as they do with `constellation.elements`, and the table replaces only the eclipses. A run that began before format 9 keeps its satellites without orbits.

**Cost.** Such a scenario computes eclipses that it does not use, as one with elements does.

**Test.** `test_sunlight_table_replaces_only_the_eclipses_of_walker_names` in `tests/constellation/test_tables.py`.
