"""The algorithm, the trainers and the moves, chosen together."""

from dataclasses import replace

import msgspec
import numpy as np
import pytest
from support.scheduling_worlds import (
    build_planner,
    build_shard_counts,
    build_table_world,
    build_walker_case,
    connect_pairs,
    decide,
    run_epochs,
)

from orbital_rebalancer.base.errors import InfeasibleError, InputError
from orbital_rebalancer.jobs.inputs import load_inputs, require_plannable_size
from orbital_rebalancer.jobs.preview.plan import build_plan_report
from orbital_rebalancer.planning.forecast.run_forecast import forecast_run
from orbital_rebalancer.planning.forecast.snapshots import advance_snapshot, build_initial_snapshot
from orbital_rebalancer.planning.restoration_planner import RestorationPlanner
from orbital_rebalancer.planning.spending import EnergyBudgetError
from orbital_rebalancer.scenario.loader import load_scenario

AUTO = {
    "planner.policy": "planned",
    "training.algorithm": "auto",
    "training.min_participation": "auto",
}
EXPENSIVE_ROUNDS = AUTO | {"ground.round_overhead_s": 200}
CLASS_NAMES = [f"class{index}" for index in range(10)]


def forecast_case(scenario, world, label_counts):
    return forecast_run(build_planner(scenario, world, label_counts), True)


def forecast_builtin(overrides):
    inputs = load_inputs(load_scenario(None, overrides))
    return forecast_case(inputs.scenario, inputs.world, inputs.label_counts)


def test_cheap_rounds_move_nothing_and_never_wait_for_a_solve():
    schedules, _ = run_epochs(*build_walker_case(AUTO), 8)
    assert not any(len(schedule.transfers) for schedule in schedules)
    delays_s = [schedule.hops["start_s"].min() - schedule.start_s for schedule in schedules]
    assert delays_s == [1] + [0] * 7  # Only the first search delays a round.


def test_expensive_rounds_move_tiles_for_local_steps():
    planned = forecast_case(*build_walker_case(EXPENSIVE_ROUNDS))
    none = forecast_case(*build_walker_case(EXPENSIVE_ROUNDS | {"planner.policy": "none"}))
    assert planned.phases[-1].algorithm == "local_kfac" != none.phases[-1].algorithm
    assert planned.mission_time_s < none.mission_time_s / 1.2
    assert 0 < planned.moved_share < 0.3
    assert all(move.gain_s > move.cost_s > 0 for move in planned.move_details[:10])


def test_small_stores_are_neither_emptied_nor_churned():
    scenario, world, _ = build_walker_case({"planner.policy": "planned"})
    rng = np.random.default_rng(5)
    label_counts = np.array([rng.multinomial(315, mix) for mix in rng.dirichlet([0.1] * 10, 60)])
    forecast = forecast_case(scenario, world, label_counts)
    received_count = np.maximum(forecast.final_counts - label_counts, 0).sum()
    assert 0 < forecast.moved_tile_count <= 1.05 * received_count  # Relays take custody of some.
    assert forecast.final_counts.sum(1).min() >= 30


def test_tiles_go_only_to_satellites_with_the_energy_to_train():
    pairs = [(8, 0), *((first, second) for first in range(8) for second in range(first))]
    overrides = {
        "planner.policy": "planned",
        "energy.allowance_wh_per_orbit": 0,
        "energy.idle_w": 0,
    }
    scenario, world = build_table_world(8, connect_pairs(pairs), overrides)
    levels_wh = np.where(np.arange(8) < 6, 120.0, 48.05)
    world = replace(world, energy=replace(world.energy, initial_wh=levels_wh))
    moves = forecast_case(scenario, world, build_shard_counts(8)).moves
    assert set(moves["target"]) == set(range(6))


def test_full_first_waits_for_links_that_open_later():
    overrides = {
        "planner.policy": "full-first",
        "links.max_range_km": 1800,
        "constellation.altitude_km": 550,
    }
    assert forecast_builtin(overrides).moved_tile_count > 1000


def test_an_energy_budget_trades_time_for_energy():
    unlimited = forecast_case(*build_walker_case(AUTO))
    budget_wh = 0.7 * unlimited.energy_wh
    limited = forecast_case(*build_walker_case(AUTO | {"training.energy_budget_wh": budget_wh}))
    assert limited.reaches_target
    assert limited.energy_wh <= budget_wh
    assert limited.mission_time_s > unlimited.mission_time_s


@pytest.mark.parametrize("policy", ["planned", "full"])
def test_no_schedule_exceeds_the_energy_budget(policy):
    case = build_walker_case({"planner.policy": policy, "training.energy_budget_wh": 20})
    planner = build_planner(*case)
    snapshot = planner.build_initial_snapshot()
    with pytest.raises(EnergyBudgetError, match="energy_budget_wh = 20 is exhausted"):
        for _ in range(200):
            snapshot = advance_snapshot(snapshot, planner.schedule_epoch(snapshot), case[1])
    assert 10 < snapshot.spent_wh <= 20


@pytest.mark.parametrize(
    ("overrides", "expected_limit"),
    [
        ({"links.terminal_count": 0}, "links"),
        ({"ground.stations": [[78.2, 15.4]]}, "ground contacts"),
    ],
)
def test_missing_contacts_are_named_as_the_limit(overrides, expected_limit):
    overrides = overrides | {"planner.policy": "planned", "training.horizon_s": 3000}
    assert forecast_case(*build_walker_case(overrides)).limit == expected_limit


def test_restorations_after_the_target_count_against_the_energy_budget():
    scenario, world, label_counts = build_walker_case({"training.energy_budget_wh": 20})
    missing_counts = label_counts * (np.arange(60) < 3)[:, None]
    snapshot = msgspec.structs.replace(
        build_initial_snapshot(world, label_counts - missing_counts),
        missing_counts=missing_counts,
        spent_wh=19.9,
    )
    with pytest.raises(EnergyBudgetError):
        RestorationPlanner(scenario, world, 0.0).schedule_epoch(snapshot)


def test_a_server_step_beyond_the_horizon_is_named():
    with pytest.raises(InfeasibleError, match=r"step takes .* at ground\.flops = 1,"):
        forecast_builtin({"ground.flops": 1})


def test_the_class_limit_depends_on_the_fleet():
    require_plannable_size(180, 1000)
    require_plannable_size(6000, 300)
    with pytest.raises(InputError, match="with 600 satellites the planner handles at most 300"):
        require_plannable_size(600, 301)


def test_plan_refuses_a_target_above_the_ceiling_of_the_model():
    overrides = {"training.target_accuracy": 0.999, "training.horizon_s": 300}
    report = build_plan_report(load_inputs(load_scenario(None, overrides)))
    assert (report["reaches_target"], report["predicted_mission_time_s"]) == (False, None)
    assert "0.999 is not reachable: patch_cnn levels off" in report["reason"]


def test_plan_refuses_a_target_that_needs_absent_classes():
    inputs = load_inputs(load_scenario(None, {"training.horizon_s": 300}))
    inputs = replace(inputs, label_counts=np.full((16, 10), 100) * (np.arange(10) < 2))
    assert "not reachable: the satellites hold 2 of the 10" in build_plan_report(inputs)["reason"]


def test_a_job_outside_the_fit_gets_a_notice():
    inputs = load_inputs(load_scenario(None, {"data.tile_size": 8, "planner.pilot": False}))
    assert any("not fitted to data.tile_size = 8" in notice for notice in inputs.notices)
    assert not load_inputs(load_scenario(None)).notices


def test_contact_table_replaces_the_ground_rates_in_restorations_and_searches():
    def predict_times_s(rate_bps):
        contacts = connect_pairs([(0, 1)]) + connect_pairs([(2, 0)], 0, 10, 1e6)
        contacts += connect_pairs([(2, 0)], 5000, 9000, 1e6)
        overrides = AUTO | {"ground.rate_bps": rate_bps, "training.aggregator": "orbit"}
        scenario, world = build_table_world(2, contacts, overrides)
        planner = build_planner(scenario, world, np.full((2, 10), 500))
        snapshot = planner.build_initial_snapshot()
        damaged = msgspec.structs.replace(snapshot, missing_counts=np.eye(2, 10, dtype=int))
        schedule = RestorationPlanner(scenario, world, 0.0).schedule_epoch(damaged)
        leased = msgspec.structs.replace(snapshot, time_s=20.0, leader=0)
        state = planner.restore_state(leased)
        action = decide(planner, leased, state).action
        model = planner.strategy.build_model(leased, state, True, 100.0)
        return schedule.deadline_s, model.predict_outcome(action).time_s

    assert predict_times_s(1e9) == predict_times_s(1e6)


def test_restoration_probes_the_only_uplink_gateway_through_the_downlink_gateway():
    contacts = [(2, 0, 0, 9000, 1e9), (1, 2, 0, 9000, 1e9), *connect_pairs([(0, 1)])]
    scenario, world = build_table_world(2, contacts)
    snapshot = build_initial_snapshot(world, np.full((2, 10), 50))
    snapshot = msgspec.structs.replace(snapshot, silent=np.array([True, False]))
    planner = RestorationPlanner(scenario, world, 0.0)
    for _ in range(2):
        snapshot = advance_snapshot(snapshot, planner.schedule_epoch(snapshot), world)
    assert not snapshot.silent.any()
