"""The quick forecast against the planner's epoch-by-epoch run, and the explanation."""

import dataclasses
from itertools import combinations

import numpy as np
import pytest
from msgspec.structs import replace
from support.scheduling_worlds import (
    build_planner,
    build_profile,
    build_table_world,
    build_walker_case,
    connect_pairs,
    decide,
)

from orbital_rebalancer.base.errors import InfeasibleError
from orbital_rebalancer.planning.forecast.explain import explain_plan
from orbital_rebalancer.planning.forecast.run_forecast import (
    forecast_candidate,
    forecast_run,
    select_first_decision,
)
from orbital_rebalancer.planning.forecast.snapshots import advance_snapshot
from orbital_rebalancer.planning.planner import Planner
from orbital_rebalancer.planning.search.actions import Action
from orbital_rebalancer.planning.search.pace import Pace

CLASS_NAMES = [f"class{index}" for index in range(10)]


def forecast_case(scenario, world, label_counts):
    return forecast_run(build_planner(scenario, world, label_counts))


def test_forecast_agrees_with_scheduling_every_epoch():
    scenario, world, label_counts = build_walker_case({"planner.policy": "planned"})
    forecast = forecast_case(scenario, world, label_counts)
    planner = build_planner(scenario, world, label_counts)
    snapshot, progress, moved_count = planner.build_initial_snapshot(), 0.0, 0
    predictor = planner.strategy.get_option(Action()).predictor
    while progress < 1:
        schedule = planner.schedule_epoch(snapshot)
        progress += 1 / predictor.predict_rounds(schedule.sample_counts.astype(float))
        moved_count += schedule.transfers["tile_count"].sum()
        snapshot = advance_snapshot(snapshot, schedule, world)
    assert forecast.reaches_target
    assert forecast.mission_time_s == pytest.approx(snapshot.time_s, rel=0.1)
    assert forecast.moved_tile_count == pytest.approx(moved_count, rel=0.25)
    assert forecast.interval_s[0] < forecast.mission_time_s < forecast.interval_s[1]
    assert forecast.final_counts.sum(0).tolist() == label_counts.sum(0).tolist()


def test_explanation_prefers_a_partial_move_on_severe_skew():
    case = build_walker_case({"planner.policy": "planned"})
    explanation = explain_plan(build_planner(*case))
    chosen, none, full = map(explanation.forecasts.get, ("planned", "none", "full"))
    assert none.moved_share == 0 < chosen.moved_share < full.moved_share
    assert chosen.mission_time_s < none.mission_time_s / 1.5
    assert chosen.transfer_energy_wh < full.transfer_energy_wh / 2
    assert chosen.limit == "diminishing returns"
    assert full.moved_share == max(other.moved_share for other in explanation.forecasts.values())


@pytest.mark.parametrize(
    ("overrides", "expected_limit"),
    [
        ({"data.storage_bytes": 20001 * 27e6}, "storage"),
        ({"planner.policy": "full", "energy.initial_wh": 56}, "energy"),
        ({"planner.policy": "floor:25"}, "policy"),
    ],
)
def test_forecast_names_the_limit(overrides, expected_limit):
    case = build_walker_case({"planner.policy": "planned"} | overrides)
    assert forecast_case(*case).limit == expected_limit


def test_slow_links_are_named_as_the_limit():
    contacts = connect_pairs([(2, 0), (2, 1)]) + connect_pairs([(0, 1)], rate_bps=2e7)
    overrides = {"planner.policy": "full", "energy.transmit_w": 1, "energy.receive_w": 1}
    scenario, world = build_table_world(2, contacts, overrides)
    label_counts = np.array([[5000] * 5 + [0] * 5, [0] * 5 + [5000] * 5])
    assert forecast_case(scenario, world, label_counts).limit == "links"


@pytest.mark.parametrize(("horizon_s", "table_end_s"), [(100, 10000), (10000, 100)])
def test_forecast_stops_at_the_horizon_or_the_end_of_the_table(horizon_s, table_end_s):
    contacts = connect_pairs([(1, 0)], 0, table_end_s)
    scenario, world = build_table_world(1, contacts, {"training.horizon_s": horizon_s})
    forecast = forecast_case(scenario, world, np.full((1, 10), 100))
    assert not forecast.reaches_target
    assert forecast.mission_time_s == pytest.approx(100, rel=0.3)


def test_forecast_without_a_downlink_is_infeasible():
    scenario, world = build_table_world(1, [(1, 0, 0, 100, 1e9)])
    with pytest.raises(InfeasibleError, match="no contact to a ground station"):
        forecast_case(scenario, world, np.full((1, 10), 100))


@pytest.mark.parametrize("max_epoch_count", [2, 5])
def test_forecast_schedules_only_what_its_work_limit_allows(max_epoch_count):
    scenario, world = build_table_world(4, connect_pairs([(4, index) for index in range(4)]))
    planner = build_planner(scenario, world, np.full((4, 10), 20000))
    candidate = select_first_decision(planner, max_epoch_count).best
    forecast = forecast_candidate(candidate)
    assert len(candidate.rollout.steps) == max_epoch_count
    assert forecast.phases[0].round_count < forecast.round_count
    assert forecast.mission_time_s == pytest.approx(forecast_run(planner).mission_time_s, rel=0.1)


def test_policy_has_one_forecast_whether_it_is_chosen_or_an_alternative():
    contacts = connect_pairs([(4, 0)], 0, 30) + connect_pairs([(4, 0)], 200)
    forecasts = [
        explain_plan(
            build_planner(
                *build_table_world(4, contacts, {"planner.policy": policy}), np.full((4, 10), 20000)
            )
        ).forecasts["none"]
        for policy in ("none", "planned")
    ]
    chosen, alternative = ((item.mission_time_s, item.phases) for item in forecasts)
    assert chosen == alternative


def test_algorithm_table_has_no_job_that_outlasts_the_horizon():
    """Only the tiles that sat1 sends to the leader give it all classes."""
    contacts = connect_pairs([(4, 0), (2, 3)]) + connect_pairs([(0, 1)], 0, 300)
    overrides = {"training.aggregator": "orbit", "training.algorithm": "shampoo"}
    overrides |= {"planner.policy": "planned", "training.min_participation": "auto"}
    overrides |= {"training.tiles_per_s": 2, "training.target_accuracy": 0.85}
    label_counts = np.repeat(5000 * np.array([[1, 0], [0, 1], [1, 0], [1, 0]]), 5, 1)
    scenario, world = build_table_world(4, contacts, overrides)
    explanation = explain_plan(build_planner(scenario, world, label_counts))
    assert explanation.forecasts["planned"].reaches_target
    assert [row.placement for row in explanation.algorithms] == ["final"]
    assert explanation.algorithms[0].mission_time_s < scenario.training.horizon_s


def test_lease_and_final_checkpoints_are_reported_as_store_and_forward():
    """Three checkpoints take as long as 0.75 models, which is 600 s at 1 Mbit/s."""
    forecast = forecast_run(build_mesh_planner({"training.aggregator": "orbit"}, 1e6))
    assert forecast.time_use.store_and_forward_s == pytest.approx(600, rel=0.05)
    assert sum(forecast.time_use) == pytest.approx(forecast.mission_time_s)


@pytest.mark.parametrize("max_epoch_count", [2, 160])
def test_final_checkpoints_span_passes_that_are_too_short_for_them(max_epoch_count):
    """They need 600 s of link time, and a pass of 250 s starts every 500 s."""
    passes_s = [(start_s, start_s + 250) for start_s in range(0, 9000, 500)]
    overrides = {"training.aggregator": "orbit", "training.tiles_per_s": 0.5}
    planner = build_mesh_planner(overrides, 1e6, 2e9, passes_s)
    training_s = forecast_run(build_mesh_planner(overrides, 2e9)).mission_time_s
    forecast = forecast_run(planner, max_epoch_count=max_epoch_count)
    assert 1000 < forecast.mission_time_s - training_s < 2000


def build_mesh_planner(overrides, downlink_bps=2e7, sat0_bps=2e9, passes_s=((),)):
    """Six satellites are all linked, and sat0 to a station."""
    contacts = connect_pairs([*combinations(range(1, 6), 2)], rate_bps=2e9)
    contacts += connect_pairs([(0, other) for other in range(1, 6)], rate_bps=sat0_bps)
    for bounds_s in passes_s:
        contacts += connect_pairs([(6, 0)], *bounds_s, rate_bps=downlink_bps)
    defaults = {"training.algorithm": "kfac", "training.min_participation": "auto"}
    defaults |= {"training.target_accuracy": 0.6, "training.tiles_per_s": 50}
    return build_planner(
        *build_table_world(6, contacts, defaults | overrides), np.full((6, 10), 500)
    )


def test_forecast_refuses_a_budget_that_covers_the_rounds_but_not_the_checkpoints():
    def forecast_budget(budget_wh, downlink_bps):
        overrides = {"training.aggregator": "orbit", "training.energy_budget_wh": budget_wh}
        return forecast_run(build_mesh_planner(overrides, downlink_bps))

    budget_wh = 2 * forecast_budget(1e6, 2e9).energy_wh
    assert forecast_budget(budget_wh, 2e9).reaches_target
    forecast = forecast_budget(budget_wh, 1e6)
    assert not forecast.reaches_target
    assert "training.energy_budget_wh" in forecast.stop_reason
    assert forecast_budget(100 * budget_wh, 1e6).reaches_target


@pytest.mark.parametrize(("budget_wh", "expected"), [(33, False), (38, True)])
def test_budget_must_cover_the_uplink_of_a_pretrained_model_without_a_margin(budget_wh, expected):
    """Receiving the weights takes 2,000 s at 60 W, which is 33.3 Wh."""
    overrides = {"training.aggregator": "orbit", "training.energy_budget_wh": budget_wh}
    overrides |= {"training.algorithm": "kfac", "training.target_accuracy": 0.6}
    overrides |= {"training.tiles_per_s": 50, "energy.initial_wh": 120}
    scenario, world = build_table_world(1, [(1, 0, 0, 9000, 4e5), (0, 1, 0, 9000, 1e9)], overrides)
    profile = build_profile(scenario)
    profile = replace(profile, layout=dataclasses.replace(profile.layout, is_pretrained=True))
    planner = Planner(scenario, world, np.full((1, 10), 2000), CLASS_NAMES, profile)
    *smaller_points, point = explain_plan(planner).energy_curve
    assert point.reaches_target == expected
    assert not any(point.reaches_target for point in smaller_points)


def test_forecast_requires_no_budget_for_surplus_rounds_between_passes():
    overrides = {"training.aggregator": "orbit", "training.energy_budget_wh": 1e6}
    budget_wh = 2 * forecast_run(build_mesh_planner(overrides, 2e9)).energy_wh
    passes_s = (0, 3), (3000, 3600)
    assert forecast_run(build_mesh_planner(overrides, 2e9, 2e9, passes_s)).energy_wh > 5 * budget_wh
    overrides["training.energy_budget_wh"] = budget_wh
    assert forecast_run(build_mesh_planner(overrides, 2e9, 2e9, passes_s)).reaches_target


@pytest.mark.parametrize(("budget_wh", "expected"), [(None, True), (1e6, True), (1e-3, False)])
def test_overdue_lease_ends_only_if_the_budget_covers_the_ground_plan(budget_wh, expected):
    overrides = {"training.aggregator": "auto", "training.energy_budget_wh": budget_wh}
    planner = build_mesh_planner(overrides, 2e9)
    snapshot = replace(planner.build_initial_snapshot(), time_s=5000.0, leader=0)
    state = planner.restore_state(snapshot)
    state.pace = Pace(observed_s=(0.0, 5000.0), delays_s=(0.0, 5000.0))
    state.decision = replace(state.decision, action=Action(is_in_orbit=True))
    assert decide(planner, snapshot, state).ends_lease == expected


@pytest.mark.parametrize("aggregator", ["ground", "orbit"])
def test_search_under_a_budget_includes_the_energy_of_slow_ground_links(aggregator):
    def predict_energy_wh(downlink_bps):
        overrides = {"training.aggregator": aggregator}
        need_wh = forecast_run(build_mesh_planner(overrides, downlink_bps)).energy_wh
        overrides["training.energy_budget_wh"] = 1.2 * need_wh  # It lacks the margin, so it binds.
        planner = build_mesh_planner(overrides, downlink_bps)
        decision = select_first_decision(planner).best.proposal.decision
        return decision.outcome.energy_wh, forecast_run(planner)

    energy_wh, forecast = predict_energy_wh(5e6)
    assert energy_wh > 2 * predict_energy_wh(2e9)[0]
    if aggregator == "ground":
        assert energy_wh == pytest.approx(forecast.energy_wh, rel=0.25)


@pytest.mark.parametrize(("sat0_bps", "expected_leader"), [(5e6, 1), (1e9, 0)])
def test_satellite_with_only_slow_crosslinks_gets_no_lease(sat0_bps, expected_leader):
    planner = build_mesh_planner({"training.aggregator": "orbit"}, sat0_bps=sat0_bps)
    assert planner.schedule_epoch(planner.build_initial_snapshot()).successor == expected_leader


def test_satellite_leads_if_no_pass_can_carry_an_update():
    contacts = connect_pairs([*combinations(range(4), 2)], 0, 5e4, 2e9)
    for start_s in range(0, 20_000, 40):
        contacts += [(4, 1, start_s, start_s + 20, 1e6), (1, 4, start_s, start_s + 20, 8e6)]
    settings = {"training.aggregator": "auto", "training.max_contact_wait_s": 300}
    settings |= {"training.algorithm": "auto", "training.min_participation": "auto"}
    settings |= {"training.target_accuracy": 0.5, "training.tiles_per_s": 5}
    settings |= {"training.samples_per_round": 64, "training.model": "mlp", "data.tile_size": 8}
    planner = build_planner(*build_table_world(4, contacts, settings), np.full((4, 10), 30))
    assert planner.schedule_epoch(planner.build_initial_snapshot()).successor is not None


def test_forecast_moves_no_tile_before_the_first_solve_has_ended():
    overrides = {"planner.policy": "full", "training.aggregator": "orbit"}
    overrides |= {"planner.planning_s": 20, "training.samples_per_round": "auto"}
    rollout = select_first_decision(build_planner(*build_walker_case(overrides))).best.rollout
    rollout.advance()
    ends_s = [step.end.time_s for step in rollout.steps if len(step.schedule.transfers)]
    assert len(rollout.steps) > 3
    assert min(ends_s, default=np.inf) > 20 + 4 * 20
