# `fraction:0.005` moved 0 tiles instead of 16

**Found by** the independent test of the clients.

**Cause.** Each satellite's change in each class was rounded alone. Every deficit was about a quarter of a tile, so none was requested.

**Fix.** The cumulative surpluses and deficits are rounded. Each count and the total are within a tile, and the offers of each class equal its requests.
The same run moves 16 tiles.

**Cost.** A target can differ by a tile for each satellite and class, also in a resumed run.

**Test.** `test_small_fraction_moves_its_share_of_the_total_surplus` in `tests/planning/policies/test_policies.py`.
