# A leader waited until the horizon for satellites that it never asked

**Found by** seed 5500005 of the simulator. It was the only failure among 1,800 new seeds of twelve ranges.

**Cause.** A dead link had cut off the three satellites that held most tiles, so they were unconfirmed and not suspects. The others had too few
tiles for a round. An epoch without a round sent its plan only to probe a suspect or to fetch a receipt, so nobody learned that the link had returned.

**Fix.** Such an epoch also sends its plan if it reaches an unconfirmed satellite.

**Test.** That seed, in `test_regression_seed_passes` of the simulator's custody tests.
