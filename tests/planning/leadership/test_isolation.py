"""An isolated leader returns its lease only while it is isolated."""

import numpy as np
import pytest
from msgspec.structs import replace
from support.scheduling_worlds import build_table_world, connect_pairs

from orbital_rebalancer.planning.forecast.snapshots import build_initial_snapshot
from orbital_rebalancer.planning.leadership.isolation import review_isolation
from orbital_rebalancer.planning.leadership.leader_path import Isolation


@pytest.mark.parametrize("follows_outage", [False, True])
@pytest.mark.parametrize(("silent", "is_returned"), [([1, 2, 3], True), ([3], False), ([], False)])
def test_decision_to_return_the_lease_ends_if_the_better_group_answers(
    follows_outage, silent, is_returned
):
    """A probe epoch may precede the epoch that names the ground as the successor."""
    _, world = build_table_world(4, connect_pairs([(0, 1), (1, 2), (2, 3), (4, 0), (4, 2)]))
    snapshot = build_initial_snapshot(world, np.full((4, 10), 20))
    snapshot = replace(snapshot, leader=0, time_s=200.0, silent=np.isin(np.arange(4), silent))
    decided = Isolation(0, 200.0, (0,), (1, 2, 3), 120.0, follows_outage=follows_outage)
    assert bool(review_isolation(world, snapshot, decided, 1e6).unreachable) == is_returned
