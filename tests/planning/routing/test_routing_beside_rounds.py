"""The rules that keep tiles moving beside short rounds."""

import numpy as np
import pytest
from support.routing_cases import TILE_BYTES, build_state, validate_packing
from support.scheduling_worlds import (
    build_planner,
    build_table_world,
    build_walker_case,
    connect_pairs,
    run_epochs,
)

from orbital_rebalancer.planning.demand import Demand
from orbital_rebalancer.planning.forecast.snapshots import advance_snapshot
from orbital_rebalancer.planning.routing.flow_plan import FlowPlan, Route
from orbital_rebalancer.planning.routing.router import Router
from orbital_rebalancer.planning.scheduling.control_size import reserve_sizes
from orbital_rebalancer.planning.scheduling.epoch import (
    RoundModel,
    TransferReservation,
    draft_round,
)
from orbital_rebalancer.planning.scheduling.forest import ForestSearch
from orbital_rebalancer.planning.search.actions import Action
from orbital_rebalancer.records.arrays import FRAGMENT_COUNT, HOP, HopKind

SHORT_ROUNDS = {"training.algorithm": "kfac", "training.min_participation": "auto"}
AMPLE_ENERGY = {"energy.battery_wh": 1e6, "energy.initial_wh": 1e6}


def draft_beside(satellite_count, contacts, reservation):
    scenario, world = build_table_world(satellite_count, contacts, SHORT_ROUNDS)
    planner = build_planner(scenario, world, np.full((satellite_count, 10), 500))
    _, predictor, demand = planner.strategy.get_option(Action())
    snapshot = planner.build_initial_snapshot()
    return draft_round(
        RoundModel(scenario, world, predictor, planner.budget), snapshot, demand, 0, reservation
    )


def test_a_forest_keeps_every_satellite_whose_exact_report_time_fits():
    chain = connect_pairs([(30, 0), *((index, index + 1) for index in range(29))])
    scenario, world = build_table_world(30, chain)
    planner = build_planner(scenario, world, np.full((30, 10), 500))
    snapshot = planner.build_initial_snapshot()
    sizes = reserve_sizes(snapshot, planner.strategy.get_option(Action()).demand.cost, 200)
    search = ForestSearch(world, snapshot, sizes, 100.0)
    deadline_s = 100 - search.build_forest(100.0).compute_slack(np.zeros(30))
    assert len(search.build_forest(deadline_s + 1e-3).members) == 30
    shorter = search.build_forest(deadline_s - 1e-3)
    assert 0 < len(shorter.members) < 30
    assert (shorter.windows_s[shorter.members] >= 0).all()


@pytest.mark.parametrize("relay", [1, 2])
def test_updates_avoid_the_bottleneck_of_the_tiles(relay):
    contacts = connect_pairs([(4, 0), (0, 1), (0, 2), (1, 3), (2, 3)])
    rows = build_table_world(4, contacts)[1].contacts.rows
    bottlenecks = np.flatnonzero((rows["source"] == 3) & (rows["target"] == relay))
    hops = draft_beside(4, contacts, TransferReservation(bottlenecks=tuple(bottlenecks))).hops
    reports = hops[(hops["kind"] == HopKind.REDUCE) & (hops["source"] == 3)]
    assert reports["target"].tolist() == [3 - relay]


def test_a_round_waits_a_little_for_a_satellite_with_transfers():
    contacts = connect_pairs([(12, index) for index in range(11)])
    contacts += connect_pairs([(12, 11)], rate_bps=3e8)
    transfer_counts = np.eye(12, dtype=np.int64)[11]
    assert 11 not in draft_beside(12, contacts, TransferReservation()).forest.members
    assert 11 in draft_beside(12, contacts, TransferReservation(0, transfer_counts)).forest.members


def test_a_solve_names_the_saturated_link_as_its_bottleneck():
    _, world = build_table_world(3, [(0, 1, 0, 100, 1e9), (1, 2, 0, 100, 2e8)])
    state = build_state([[500, 500], [100, 100], [0, 0]])
    demand = Demand.from_targets(state.held_counts, 100)
    assert Router(world, TILE_BYTES).solve(demand, state, 0, 20).bottlenecks == (1,)


def test_a_later_epoch_has_routes_for_the_time_that_a_model_hop_vacates():
    _, world = build_table_world(2, [(0, 1, 0, 100, 1e9)])
    router, held_counts = Router(world, TILE_BYTES), np.array([[900], [0]])
    reserved = np.array([(HopKind.REDUCE, True, 0, 1, 0, -1, 8.0, 11.0, 3e9)], HOP)
    state = build_state(held_counts, reserved_hops=reserved)
    plan = router.solve(Demand.from_targets(held_counts, 400), state, 20, 40)
    packed = router.pack(plan, build_state(held_counts, 20.0, 40.0))
    assert packed.transfers["tile_count"].sum() == 199


@pytest.mark.parametrize(("bottlenecks", "expected"), [((0,), 3.7), ((), 3.0)])
def test_a_part_of_a_tile_fills_the_rest_of_a_bottleneck(bottlenecks, expected):
    _, world = build_table_world(2, [(0, 1, 0, 100, 1e9)])
    state = build_state([[50], [0]], end_s=1.0, window_end_s=[0.375] * 2)
    plan = FlowPlan(routes=(Route(0, 0, 1, 0, 9, (0,)),), bottlenecks=bottlenecks)
    packed = Router(world, TILE_BYTES).pack(plan, state)
    validate_packing(world, state, packed)
    assert packed.spans["stop"].sum() / FRAGMENT_COUNT == pytest.approx(expected, abs=0.05)


def test_a_long_route_is_packed_before_a_short_one():
    _, world = build_table_world(3, [(1, 2, 0, 10.1, 1e9), (0, 1, 0, 20.1, 1e9)])
    plan = FlowPlan(routes=(Route(0, 0, 1, 0, 100, (1,)), Route(0, 0, 2, 0, 100, (1, 0))))
    packed = Router(world, TILE_BYTES).pack(plan, build_state([[200], [0], [0]], end_s=20.1))
    assert packed.transfers["tile_count"].sum() == 200


def test_links_stay_busy_although_a_solve_outlasts_several_rounds():
    overrides = {"planner.policy": "full", "planner.planning_s": 9.0} | SHORT_ROUNDS | AMPLE_ENERGY
    scenario, world = build_table_world(2, connect_pairs([(2, 0), (2, 1), (0, 1)]), overrides)
    schedules, _ = run_epochs(scenario, world, 9000 * np.eye(2), 25)
    is_moving = [len(schedule.transfers) > 0 for schedule in schedules]
    assert max(schedule.deadline_s - schedule.hops["start_s"].min() for schedule in schedules) < 9
    delays_s = [schedule.hops["start_s"].min() - schedule.start_s for schedule in schedules]
    assert delays_s == pytest.approx([9] + [0] * 24)  # Only the first search blocks.
    assert all(is_moving[is_moving.index(True) :])


@pytest.mark.parametrize(
    ("overrides", "is_limited"), [(AMPLE_ENERGY, False), ({"energy.initial_wh": 54}, True)]
)
def test_a_fixed_demand_is_cut_to_its_useful_part_only_if_energy_is_scarce(overrides, is_limited):
    case = build_walker_case({"planner.policy": "full"} | overrides)
    planner, demands = build_planner(*case), []
    planner.redistributor.router.solve = lambda demand, *_: demands.append(demand) or FlowPlan()
    snapshot = planner.build_initial_snapshot()
    snapshot = advance_snapshot(snapshot, planner.schedule_epoch(snapshot), case[1])
    floor_count = planner.restore_state(snapshot).decision.action.floor_count
    assert floor_count > 0
    assert (demands[0].request_counts.sum(2).max() <= floor_count) == is_limited
