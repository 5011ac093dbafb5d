"""An open bug in the deletion of the second copy of a tile."""

import pytest
from support.handoffs import RECEIVER, SENDER, build_move, replace_disk
from support.known_issues import guard_setup, mark_known_issue

from orbital_rebalancer.base.ranges import subtract_ranges
from orbital_rebalancer.protocol.state.retention import list_intervals
from orbital_rebalancer.records.history import Deleted

pytestmark = pytest.mark.simulated


@mark_known_issue("a release rests on the owner's last report, so later damage loses the tile")
def test_tile_survives_damage_just_before_the_senders_deletion(tmp_path):
    def has_deleted(cluster):
        return any(type(event) is Deleted and event.satellite == SENDER for event in cluster.events)

    with guard_setup():
        move = build_move(tmp_path, "ground")
        reference, step_count = move.build_cluster(), 0
        while reference.run_step() and not has_deleted(reference):
            step_count += 1
        cluster = move.build_cluster()
        for _ in range(step_count):
            assert cluster.run_step()
        assert not has_deleted(cluster)
        replace_disk(cluster, RECEIVER, {})
        while cluster.run_step():
            pass
    ownership = cluster.leader.committed.ownership
    missing = list_intervals(ownership, ownership.is_missing)
    assert subtract_ranges(move.tiles, missing) == move.tiles
