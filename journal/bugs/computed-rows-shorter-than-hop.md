# A job committed no round on computed contacts, but reached its target on their export

**Found by** the independent test of the clients, with satellites at 8,000 km and downlinks of 500 kbit/s.

**Cause.** A continuous link is cut into rows of 300 to 600 s, and a hop must fit in one row. The reader of tables merges rows of equal rates.

**Fix.** If the model takes over 300 s on a downlink, or on an inter-satellite link of constant rate, its rows last four to eight such hops, and at most a day. The case now takes
1,921 s on both. Faster links and runs of formats 1 to 5 keep their rows. The first version missed the latter, because the plan is built in a thread without the caller's context.

**Rejected.** Never cutting: a geostationary link has no end, so no row would be emitted. Longer rows where the rate varies would misstate that rate for hours.

**Cost.** Such a plan looks further ahead.

**Test.** `test_rows_of_a_slow_downlink_hold_the_model` in `tests/constellation/test_links.py`.

**Wide updates,** found by the independent test of this fix. With `update_bits = 64` an update is over twice the model, so 2.7 Mbit/s committed no round while 2.6 Mbit/s reached the target.
The hop is now the model's size times `update_bits / 16`, if that is larger (`test_rows_of_a_slow_downlink_hold_a_wide_update`). The case reaches its target in 17,877 s, against 14,882 s
on the export of its earlier rows. The contacts are built before the recipe, so a width that only an algorithm's defaults set is not considered.
