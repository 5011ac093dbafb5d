"""Standby selection, and the energy and trainers that reserve_roles withholds from a round."""

import numpy as np
import pytest
from msgspec.structs import replace
from support.scheduling_worlds import build_planner, build_table_world, connect_pairs

from orbital_rebalancer.planning.forecast.snapshots import build_initial_snapshot
from orbital_rebalancer.planning.scheduling.standbys import choose_standbys, reserve_roles
from orbital_rebalancer.training.cost import RoundCost


def connect_ring(satellite_count, **contact_options):
    pairs = [(index, (index + 1) % satellite_count) for index in range(satellite_count)]
    return connect_pairs(pairs, **contact_options)


def select_standbys(contacts, satellite_count=12, **snapshot_fields):
    """Return the standbys of leader 0 for a round with deadline_s = 0."""
    _, world = build_table_world(satellite_count, contacts)
    snapshot = build_initial_snapshot(world, np.full((satellite_count, 2), 100))
    snapshot = replace(snapshot, leader=0, **snapshot_fields)
    return choose_standbys(world, snapshot, 0.0, np.ones(satellite_count, bool))


def reserve_ring_roles(rate_bps=1e9, server_s=0.0, leader_wh=100.0):
    """Return the snapshot and standbys of leader 0 in a ring whose other members have 100 Wh."""
    contacts = connect_ring(12, rate_bps=rate_bps) + connect_pairs([(12, 6)], rate_bps=rate_bps)
    overrides = {"training.flops": 1e12, "ground.flops": 1e12, "energy.compute_w": 20}
    scenario, world = build_table_world(12, contacts, overrides)
    planner = build_planner(scenario, world, np.full((12, 2), 100))
    levels_wh = np.array([leader_wh] + 11 * [100.0])
    snapshot = replace(planner.build_initial_snapshot(), leader=0, levels_wh=levels_wh)
    cost = RoundCost(8e8, 8e8, 0, 1, 0, server_s, server_s)
    return reserve_roles(world, planner.budget, snapshot, cost, 10.0)


def test_standbys_are_the_two_nearest_satellites():
    assert select_standbys(connect_ring(12)) == (1, 11)


@pytest.mark.parametrize(("end_s", "expected_standbys"), [(5, (1, 11)), (15, (1, 6))])
def test_link_to_a_standby_stays_open_for_the_replication(end_s, expected_standbys):
    contacts = connect_ring(12) + connect_pairs([(0, 6)], 0, end_s)
    assert select_standbys(contacts) == expected_standbys


@pytest.mark.parametrize(("satellite_count", "min_peer_count"), [(12, 10), (40, 20), (100, 40)])
def test_standbys_require_a_minimum_cohort(satellite_count, min_peer_count):
    assert select_standbys(connect_ring(min_peer_count - 1), satellite_count) == ()
    assert len(select_standbys(connect_ring(min_peer_count), satellite_count)) == 2


def test_suspect_is_neither_a_standby_nor_a_relay_to_one():
    assert select_standbys(connect_ring(12), silent=np.arange(12) == 1) == (11, 10)


def test_unconfirmed_satellite_relays_but_is_not_a_standby():
    assert select_standbys(connect_ring(12), unconfirmed=(1,)) == (11, 2)


def test_holder_of_over_a_quarter_of_a_class_is_not_a_standby():
    held_counts = np.full((12, 2), 100)
    held_counts[1, 0] = 400
    assert select_standbys(connect_ring(12), held_counts=held_counts) == (11, 2)


def test_standby_is_replaced_only_by_a_satellite_over_three_hops_nearer():
    assert select_standbys(connect_ring(12), standbys=(4, 5)) == (4, 1)


def test_standbys_do_not_train():
    snapshot, standbys = reserve_ring_roles()
    assert tuple(np.flatnonzero(~snapshot.held_counts.any(1))) == standbys == (1, 11)


def test_drained_leader_with_standbys_does_not_train():
    snapshot, _ = reserve_ring_roles(server_s=180, leader_wh=58)
    assert np.flatnonzero(~snapshot.held_counts.any(1)).tolist() == [0, 1, 11]


def test_server_step_energy_is_reserved_on_the_leader():
    snapshot, _ = reserve_ring_roles(server_s=180)
    assert snapshot.levels_wh[3] - snapshot.levels_wh[0] == pytest.approx(180 * 20 / 3600)


@pytest.mark.parametrize(
    ("rate_bps", "expected_margin_wh"), [(1e9, 5 * 0.8 * 120 / 3600), (1e7, 0.2)]
)
def test_parcel_margin_is_five_model_hops_up_to_a_limit(rate_bps, expected_margin_wh):
    snapshot, _ = reserve_ring_roles(rate_bps)
    assert 100 - snapshot.levels_wh[3] == pytest.approx(expected_margin_wh, rel=0.01)
