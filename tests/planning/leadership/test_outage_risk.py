"""A leader in a split mesh plans for further outages once it has suspects."""

import numpy as np
import pytest
from msgspec.structs import replace
from support.scheduling_worlds import build_planner, build_shard_counts, build_walker_case

from orbital_rebalancer.planning.forecast.snapshots import advance_snapshot
from orbital_rebalancer.planning.leadership.outage_risk import estimate_cohort_delay_ratio
from orbital_rebalancer.planning.planner_state import decode_state

SPLIT_MESH = {
    "constellation.planes": 24,
    "constellation.satellites_per_plane": 25,
    "links.max_range_km": 1300,
    "links.terminal_count": 2,
    "planner.policy": "planned",
    "training.aggregator": "orbit",
    "training.algorithm": "shampoo",
    "training.min_participation": "auto",
    "training.samples_per_round": "auto",
    "training.target_accuracy": 0.85,
    "training.tiles_per_s": 2,
}


def start_lease(settings):
    """Return the planner, and the snapshot after the leader's first epoch."""
    scenario, world, _ = build_walker_case(settings)
    planner = build_planner(scenario, world, build_shard_counts(600, tile_count=1000))
    snapshot = planner.build_initial_snapshot()
    for _ in range(2):
        snapshot = advance_snapshot(snapshot, planner.schedule_epoch(snapshot), world)
    return planner, snapshot


def add_distant_suspects(snapshot, count):
    suspects = (snapshot.leader + 300 + np.arange(count)) % len(snapshot.silent)
    return replace(snapshot, silent=np.isin(np.arange(len(snapshot.silent)), suspects))


@pytest.fixture(scope="module")
def lease():
    return start_lease(SPLIT_MESH)


@pytest.mark.parametrize(("suspect_count", "has_carried_tiles"), [(0, False), (4, True)])
def test_suspects_make_the_leader_carry_tiles(lease, suspect_count, has_carried_tiles):
    planner, snapshot = lease
    schedule = planner.schedule_epoch(add_distant_suspects(snapshot, suspect_count))
    state = decode_state(replace(snapshot, planner_state=schedule.planner_state))
    decision = state.pending_decision or state.decision
    assert decision.path_rules.has_carried_tiles == has_carried_tiles


def test_path_expires_sooner_with_suspects(lease):
    planner, snapshot = lease
    state = decode_state(snapshot)
    state.path = replace(state.path, expiry_s=0.0)
    healthy, faulty = (
        planner.strategy.update_path(add_distant_suspects(snapshot, count), state)
        for count in (0, 1)
    )
    assert faulty.expiry_s < healthy.expiry_s


def test_suspects_change_nothing_in_a_connected_mesh():
    scenario, world, label_counts = build_walker_case({})
    snapshot = replace(
        build_planner(scenario, world, label_counts).build_initial_snapshot(), leader=0
    )
    assert estimate_cohort_delay_ratio(world, add_distant_suspects(snapshot, 4)) == 1
