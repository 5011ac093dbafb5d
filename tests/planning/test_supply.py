"""Routes of the carried tiles between two subnets, which are chains of three satellites."""

import msgspec
import numpy as np
from support.routing_cases import apply_transfers
from support.scheduling_worlds import build_table_world, connect_pairs

from orbital_rebalancer.planning.forecast.snapshots import build_initial_snapshot
from orbital_rebalancer.planning.leadership.leader_path import LeaderPath
from orbital_rebalancer.planning.leadership.subnets import find_subnets
from orbital_rebalancer.planning.scheduling.budget import BatteryAllocation
from orbital_rebalancer.planning.scheduling.epoch import draft_control_epoch
from orbital_rebalancer.planning.supply import plan_supply

CONTACTS = [
    *connect_pairs([(6, 0), (0, 1), (1, 2), (3, 4)]),
    *connect_pairs([(4, 5)], 30, 700),
    *connect_pairs([(4, 5)], 730),
    *connect_pairs([(2, 3)], 0, 200),
]
PATH = LeaderPath((0, 190, 300), (2, 3, 5), finish_s=4000, carried_tile_count=600)


def build_case(held_counts):
    scenario, world = build_table_world(6, CONTACTS)
    snapshot = build_initial_snapshot(world, np.array(held_counts))
    return scenario, world, msgspec.structs.replace(snapshot, leader=2)


def count_changes(held_counts):
    scenario, world, snapshot = build_case(held_counts)
    forest = draft_control_epoch(
        world, BatteryAllocation(world, scenario.training), snapshot, 15
    ).forest
    transfers = plan_supply(world, snapshot, PATH, forest, 2e8).list_transfers()
    return apply_transfers(0 * snapshot.held_counts, transfers)


def test_subnet_includes_a_link_with_short_gaps_but_no_passing_contact():
    assert find_subnets(build_table_world(6, CONTACTS)[1]).tolist() == [0, 0, 0, 1, 1, 1]


def test_link_to_the_next_subnet_carries_the_class_that_it_lacks_as_a_whole():
    changes = count_changes([[0, 0], [0, 0], [500, 500], [0, 0], [0, 0], [300, 0]])
    assert changes[3:, 0].sum() == 0
    assert changes[3:, 1].sum() >= 50


def test_carried_tiles_spread_in_the_next_subnet_and_return_only_for_training():
    changes = count_changes([[0, 0], [0, 0], [0, 0], [300, 300], [0, 0], [0, 0]])
    assert (changes[:3].sum(0) <= 15).all()  # The first subnet draws 2.5% of the samples.
    assert changes[4].all()
