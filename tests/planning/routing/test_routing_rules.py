"""The rules that decide how much a solve routes, over which arcs, and how often it runs."""

import numpy as np
import pytest
from support.routing_cases import TILE_BYTES, TILE_WH, build_state
from support.scheduling_worlds import build_planner, build_table_world, connect_pairs

from orbital_rebalancer.planning.demand import Demand
from orbital_rebalancer.planning.forecast.snapshots import advance_snapshot
from orbital_rebalancer.planning.routing import flows, relaxation
from orbital_rebalancer.planning.routing.flow_plan import FlowPlan, Route
from orbital_rebalancer.planning.routing.router import Router

PAIR = connect_pairs([(2, 0), (2, 1), (0, 1)])


def build_problem(held_counts, target_counts):
    router, state = Router(build_table_world(2, PAIR)[1], TILE_BYTES), build_state(held_counts)
    demand = Demand.from_targets(state.held_counts, target_counts)
    return router.build_problem(demand, state, np.array([0.0, 20.0]), 20.0)


def list_solved_intervals(overrides, epoch_count):
    """Return the (start_s, end_s) of each solve, if none finds a route."""
    settings = {"planner.policy": "full", "training.algorithm": "kfac"} | overrides
    planner, intervals = build_planner(*build_table_world(2, PAIR, settings), 90 * np.eye(2)), []
    planner.redistributor.router.solve = lambda *values: intervals.append(values[2:]) or FlowPlan()
    snapshot = planner.build_initial_snapshot()
    for _ in range(epoch_count):
        snapshot = advance_snapshot(snapshot, planner.schedule_epoch(snapshot), planner.world)
    return np.array(intervals)


def test_a_request_outbids_three_of_the_next_priority():
    _, (requests, _) = build_problem([[500], [0]], 25)
    assert requests.values_s[0] > 3 * requests.values_s[1]


def test_an_idle_link_is_barely_overbooked_in_a_later_epoch():
    router = Router(build_table_world(2, PAIR)[1], TILE_BYTES)
    state = build_state([[5000], [0]], end_s=20.0)
    demand = Demand.from_targets(state.held_counts, 2000)
    current, later = (
        router.build_problem(demand, state, np.array([end_s - 20, end_s]), end_s)[0].capacities[0]
        for end_s in (20.0, 40.0)
    )
    assert current < later <= 1.12 * current


def test_the_estimate_keeps_no_capacity_for_a_small_share_of_a_link():
    problem = build_problem([[500, 500], [0, 95]], 100)
    estimates, _ = relaxation.estimate_flows(*problem, np.arange(2))
    assert estimates.any(1).tolist() == [True, False]


@pytest.mark.parametrize(("max_link_count", "is_empty"), [(2, False), (1, True)])
def test_a_large_network_offers_only_the_estimated_arcs(monkeypatch, max_link_count, is_empty):
    monkeypatch.setattr(flows, "MAX_FULL_LINK_COUNT", max_link_count)
    monkeypatch.setattr(flows, "estimate_flows", lambda *_: (np.zeros((1, 2)), np.zeros(0, int)))
    assert flows.solve_flows(*build_problem([[500], [0]], 100)).is_empty == is_empty


def test_tiles_do_not_wait_for_a_slightly_faster_contact():
    _, world = build_table_world(2, [(0, 1, 0, 60, 1e9), (0, 1, 60, 120, 1.2e9)])
    state = build_state([[500], [0]], end_s=120.0)
    demand = Demand.from_targets(state.held_counts, 100)
    plan = Router(world, TILE_BYTES).solve(demand, state, 0, 120)
    assert [route.contacts for route in plan.routes] == [(0,)]


def test_only_a_displaced_satellite_keeps_its_transfer_energy_from_the_round():
    scenario, world = build_table_world(2, [(0, 1, 0, 60, 1e9)], {"data.tile_bytes": TILE_BYTES})
    planner = build_planner(scenario, world, 90 * np.eye(2))
    plan, snapshot = (
        FlowPlan(routes=(Route(0, 0, 1, 0, 9, (0,)),)),
        planner.build_initial_snapshot(),
    )
    reservation = planner.redistributor.reserve_resources(plan, (1,), snapshot)
    np.testing.assert_allclose(reservation.energy_wh, [0, 9 * TILE_WH])


def test_solves_that_find_nothing_become_rarer():
    gaps_s = np.diff(list_solved_intervals({}, 80)[:, 0])
    assert gaps_s[-1] > 3 * gaps_s[0]


def test_a_solve_covers_several_long_tiles():
    [(start_s, end_s)] = list_solved_intervals({"data.tile_bytes": 100 * TILE_BYTES}, 1)
    assert end_s - start_s > 30
