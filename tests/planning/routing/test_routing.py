import msgspec
import numpy as np
import pytest
from support.routing_cases import (
    TILE_BYTES,
    TILE_WH,
    apply_transfers,
    build_priced_demand,
    build_state,
    compute_hop_cost,
    route_demand,
    validate_packing,
)
from support.scheduling_worlds import build_table_world, connect_pairs

from orbital_rebalancer.planning.demand import Demand
from orbital_rebalancer.planning.routing.flow_plan import FlowPlan
from orbital_rebalancer.planning.routing.router import Router
from orbital_rebalancer.records.arrays import FRAGMENT_COUNT, HOP, OPEN_TRANSFER, HopKind
from orbital_rebalancer.records.transfers import OpenTransfers

LINE = connect_pairs([(0, 1), (1, 2)])
DIAMOND = connect_pairs([(0, 1), (1, 3), (0, 2), (2, 3)])
SUCCESSIVE = [(0, 1, 0, 20, 1e9), (1, 2, 100, 120, 1e9)]


def build_router(satellite_count, contacts):
    world = build_table_world(satellite_count, contacts)[1]
    return world, Router(world, TILE_BYTES)


def route_to_targets(contacts, held_counts, target_counts, **changes):
    world, router = build_router(len(held_counts), contacts)
    state = build_state(held_counts, **changes)
    packed = route_demand(router, Demand.from_targets(state.held_counts, target_counts), state)
    validate_packing(world, state, packed)
    return packed


def count_moved(packed):
    return int(packed.transfers["tile_count"].sum())


def test_a_relay_forwards_without_owning():
    packed = route_to_targets(LINE, [[500], [0], [0]], [[400], [0], [100]])
    assert packed.transfers.tolist() == [(0, 2, 0, 100)]
    np.testing.assert_allclose(packed.hops["end_s"], [10, 10], atol=1e-5)


def test_the_nearest_surplus_supplies():
    packed = route_to_targets(LINE, [[900], [900], [0]], 100)
    assert packed.transfers.tolist() == [(1, 2, 0, 100)]


def test_load_spreads_over_parallel_paths():
    packed = route_to_targets(DIAMOND, [[900], [0], [0], [0]], [[0], [0], [0], [380]])
    assert count_moved(packed) >= 375


def test_a_shared_link_serves_the_rarest_class_first():
    held_counts = [[5000, 5000, 5000], [300, 0, 0]]
    packed = route_to_targets(connect_pairs([(0, 1)]), held_counts, 1000)
    counts = apply_transfers(held_counts, packed.transfers)[1]
    assert counts[0] <= 315
    assert counts[1:].min() >= 85


@pytest.mark.parametrize(
    ("changes", "low", "high"),
    [
        ({"energy_budgets_wh": [1e3, 60 * TILE_WH, 1e3]}, 27, 30),
        ({"free_tile_counts": [0, 0, 17]}, 17, 17),
        ({"window_end_s": [20.0, 5.0, 20.0]}, 47, 49),
        ({"window_end_s": [20.0, 0.0, 20.0]}, 0, 0),
        ({"failed_links": ((2, 1),)}, 0, 0),
    ],
)
def test_each_resource_limits_the_transfer(changes, low, high):
    packed = route_to_targets(LINE, [[500], [0], [0]], [[0], [0], [150]], **changes)
    assert low <= count_moved(packed) <= high


def test_transfers_fill_the_time_around_a_reserved_hop():
    world, router = build_router(2, [(0, 1, 0, 100, 1e9)])
    reserved = np.array([(HopKind.BROADCAST, True, 0, 1, 0, -1, 8.0, 12.0, 4e9)], HOP)
    state = build_state([[500], [0]], reserved_hops=reserved)
    packed = route_demand(router, Demand.from_targets(state.held_counts, 250), state)
    validate_packing(world, state, packed)
    assert count_moved(packed) >= 158


@pytest.mark.parametrize(("hop_count", "expected"), [(21, 60), (2.1, 30), (1.9, 0)])
def test_flow_stops_where_the_gain_no_longer_covers_the_cost(hop_count, expected):
    _, router = build_router(3, LINE)
    gains_s = hop_count * compute_hop_cost(3) * np.array([1, 0.1])
    demand = build_priced_demand([[[0, 0]], [[0, 0]], [[30, 30]]], gains_s, [[[99]], [[0]], [[0]]])
    state = build_state([[99], [0], [0]])
    assert count_moved(route_demand(router, demand, state)) == expected


def test_a_sender_keeps_tiles_whose_loss_exceeds_the_gain():
    _, router = build_router(2, connect_pairs([(0, 1)]))
    demand = build_priced_demand([[[0]], [[90]]], 1, [[[20, 70]], [[0, 0]]], [0.5, 1.5])
    assert count_moved(route_demand(router, demand, build_state([[90], [0]]))) == 20


def test_a_route_avoids_a_relay_without_energy():
    held_counts, budgets_wh = [[500], [0], [0], [0]], [9.0, 0.0, 9.0, 9.0]
    packed = route_to_targets(
        DIAMOND, held_counts, [[0], [0], [0], [50]], energy_budgets_wh=budgets_wh
    )
    assert packed.hops["target"].tolist() == [2, 3]


def test_tiles_are_handed_off_where_they_wait_for_a_contact():
    world, router = build_router(3, SUCCESSIVE + connect_pairs([(1, 3)]))
    state = build_state([[500], [0], [0]])
    demand = Demand.from_targets(state.held_counts, [[0], [0], [40]])
    first = router.pack(router.solve(demand, state, 0, 150), state)
    assert first.transfers.tolist() == [(0, 1, 0, 40)]
    later = build_state(apply_transfers(state.held_counts, first.transfers), 95.0, 150.0)
    second = router.pack(FlowPlan.from_bytes(first.remaining.to_bytes()), later)
    validate_packing(world, later, second)
    assert second.transfers.tolist() == [(1, 2, 0, 40)]
    assert second.remaining.is_empty


def test_satellites_out_of_ground_reach_reserve_later_contacts():
    world, router = build_router(3, SUCCESSIVE)
    state = build_state([[500], [0], [0]])
    demand = Demand.from_targets(state.held_counts, [[0], [0], [40]])
    packed = router.pack(router.solve(demand, state, 0, 150), state)
    validate_packing(world, state, packed)
    assert packed.transfers.tolist() == [(0, 2, 0, 40)]
    assert packed.hops["start_s"].tolist() == [0, 100]


@pytest.mark.parametrize(("early_count", "expected_target"), [(5, 1), (0, 2)])
def test_a_transfer_starts_on_an_old_plan_only_if_no_other_can(early_count, expected_target):
    _, router = build_router(3, [(0, 1, 200, 300, 1e9), (0, 2, 250, 300, 1e9)])
    state = build_state([[500], [0], [0]], 0.0, 400.0)
    demand = Demand.from_targets(state.held_counts, [[0], [early_count], [5]])
    assert route_demand(router, demand, state).transfers["target"].tolist() == [expected_target]


def test_a_stale_plan_is_trimmed_to_the_head_state_and_the_open_contacts():
    contacts = [(0, 1, 0, 1000, 1e9), (0, 2, 0, 100, 1e9)]
    _, router = build_router(3, contacts)
    state = build_state([[500], [0], [0]])
    plan = router.solve(Demand.from_targets(state.held_counts, 100), state, 0, 20)
    assert {route.target for route in plan.routes} == {1, 2}
    packed = router.pack(plan, build_state([[30], [0], [0]], 300.0, 320.0))
    assert packed.transfers.tolist() == [(0, 1, 0, 30)]


@pytest.mark.parametrize(("opening_s", "is_empty"), [(3000, False), (9000, True)])
def test_a_waiting_solve_looks_one_orbit_ahead(opening_s, is_empty):
    _, router = build_router(2, [(0, 1, opening_s, opening_s + 50, 1e9)])
    state = build_state([[500], [0]], waits_for_contacts=True)
    plan = router.solve(Demand.from_targets(state.held_counts, 100), state, 0, 20)
    assert plan.is_empty == is_empty


def test_the_naive_router_ignores_the_second_path():
    _, router = build_router(4, DIAMOND)
    state = build_state([[900], [0], [0], [0]])
    demand = Demand.from_targets(state.held_counts, [[0], [0], [0], [380]])
    packed = route_demand(router, msgspec.structs.replace(demand, ignores_load=True), state)
    assert 195 <= count_moved(packed) <= 200


def test_restorations_are_relayed_and_level_the_rarest_classes():
    world, router = build_router(2, connect_pairs([(2, 0), (0, 1)]))
    held_counts, missing_counts = [[9, 9, 9], [0, 500, 0]], [[0, 0, 0], [900, 900, 20]]
    state = build_state(held_counts, missing_counts=missing_counts)
    packed = router.pack(FlowPlan(), state)
    validate_packing(world, state, packed)
    counts = apply_transfers(held_counts, packed.transfers)[1]
    assert counts[0] >= 170
    assert counts[1:].tolist() == [500, 20]


def test_restorations_get_only_the_link_time_that_moves_leave():
    held_counts = [[500, 0], [0, 0]]
    packed = route_to_targets(
        connect_pairs([(2, 0), (0, 1)]),
        held_counts,
        [[0, 0], [150, 0]],
        missing_counts=[[0, 0], [0, 900]],
    )
    counts = apply_transfers(held_counts, packed.transfers)[1]
    assert counts[0] == 150
    assert 45 <= counts[1] <= 50


def test_moves_that_fill_a_link_do_not_starve_a_restoration():
    held_counts, missing_counts = [[500, 0], [0, 0]], [[0, 0], [0, 900]]
    contacts, targets = connect_pairs([(2, 0), (0, 1)]), [[0, 0], [500, 0]]
    packed = route_to_targets(contacts, held_counts, targets, missing_counts=missing_counts)
    moved_count, restored_count = apply_transfers(held_counts, packed.transfers)[1]
    assert moved_count >= 190
    assert restored_count >= 1


def test_a_wiped_satellite_is_restored_completely():
    _, router = build_router(2, connect_pairs([(2, 0), (0, 1)]))
    held_counts, owned_counts = np.array([[5, 5], [0, 0]]), np.array([[5, 5], [301, 1]])
    for start_s in 0.0, 20.0:
        missing_counts = owned_counts - held_counts
        state = build_state(held_counts, start_s, start_s + 20, missing_counts=missing_counts)
        held_counts = apply_transfers(held_counts, router.pack(FlowPlan(), state).transfers)
    assert held_counts.tolist() == owned_counts.tolist()


def test_a_budget_that_covers_one_tile_moves_it():
    budgets_wh = [1.001 * TILE_WH, 2.002 * TILE_WH, 1.001 * TILE_WH]
    _, router = build_router(3, LINE)
    state = build_state([[5], [0], [0]])
    plan = router.solve(Demand.from_targets(state.held_counts, [[4], [0], [1]]), state, 0, 20)
    packed = router.pack(plan, build_state(state.held_counts, energy_budgets_wh=budgets_wh))
    assert count_moved(packed) == 1


def test_a_congested_cheap_offer_does_not_hide_the_other_offers():
    _, router = build_router(3, [(0, 2, 0, 100, 1e8), (1, 2, 0, 100, 1e9)])
    demand = build_priced_demand(
        [[[0]], [[0]], [[150]]], 1, [[[30]], [[500]], [[0]]], [[[-50]], [[0.5]], [[0]]]
    )
    state = build_state([[30], [500], [0]])
    assert count_moved(route_demand(router, demand, state)) >= 149


@pytest.mark.parametrize(("open_source", "next_source"), [(2, 0), (0, 2)])
def test_long_moves_and_long_restorations_alternate_on_a_link(open_source, next_source):
    world, _ = build_router(2, connect_pairs([(2, 0), (0, 1)]))
    rows = np.zeros(1, OPEN_TRANSFER)
    rows[["source", "target", "tile_count"]] = open_source, 1, 1
    rows["reserved_count"] = 0.9 * FRAGMENT_COUNT
    state = build_state(
        [[500], [0]], missing_counts=[[0], [9]], open_transfers=OpenTransfers(rows=rows)
    )
    demand = Demand.from_targets(state.held_counts, 9)
    transfers = route_demand(Router(world, 500 * TILE_BYTES), demand, state).transfers
    assert transfers["source"].tolist() == [open_source, next_source]
