"""Each choice and rule of the search, on the smallest job that needs it."""

from dataclasses import replace

import msgspec
import numpy as np
import pytest
from support.paths import REPOSITORY_ROOT
from support.scheduling_worlds import (
    build_planner,
    build_profile,
    build_shard_counts,
    build_table_world,
    build_walker_case,
    build_world,
    connect_pairs,
    decide,
    run_epochs,
)
from support.search_cases import (
    AUTO,
    GROUND,
    SLOW_ARITHMETIC,
    WATER_ONLY_COUNTS,
    WHOLE_MODEL,
    build_late_class_case,
    decide_first,
    forecast_case,
)

from orbital_rebalancer.jobs.inputs import load_inputs
from orbital_rebalancer.planning.forecast.run_forecast import forecast_run
from orbital_rebalancer.planning.forecast.snapshots import advance_snapshot
from orbital_rebalancer.planning.leadership.leader_path import LeaderPath
from orbital_rebalancer.planning.planner import Planner
from orbital_rebalancer.planning.planner_state import decode_state
from orbital_rebalancer.planning.search.cost_model import CARRIED_TILES, select_trainers
from orbital_rebalancer.planning.search.selection import select_first_decision
from orbital_rebalancer.prediction.progress import ProgressState
from orbital_rebalancer.scenario.loader import load_scenario

CLASS_NAMES = [f"class{index}" for index in range(10)]


def list_algorithms(overrides, round_count, accuracy):
    """Return each round's algorithm, if every version has the same accuracy."""
    scenario, world, label_counts = build_walker_case(overrides)
    planner, algorithms = build_planner(scenario, world, label_counts), []
    snapshot = planner.build_initial_snapshot()
    while snapshot.round_count < round_count:
        snapshot = msgspec.structs.replace(snapshot, accuracies=(accuracy,) * snapshot.round_count)
        schedule = planner.schedule_epoch(snapshot)
        algorithms += [schedule.recipe.algorithm] if schedule.recipe else []
        snapshot = advance_snapshot(snapshot, schedule, world)
    return algorithms


@pytest.mark.parametrize(
    ("overrides", "is_in_orbit"),
    [
        ({"ground.uplink_rate_bps": 250e3}, True),
        ({"training.flops": 1e8}, False),
        ({"links.terminal_count": 0}, False),
    ],
)
def test_the_faster_aggregator_leads(overrides, is_in_orbit):
    assert decide_first(*build_walker_case(AUTO | overrides)).action.is_in_orbit == is_in_orbit


def test_a_small_move_supplies_satellites_that_would_waste_their_arithmetic():
    forecasts = {}
    for policy in "planned", "none", "full":
        scenario, world, _ = build_walker_case(SLOW_ARITHMETIC | {"planner.policy": policy})
        forecasts[policy] = forecast_case(scenario, world, WATER_ONLY_COUNTS)
    planned = forecasts["planned"]
    assert planned.mission_time_s < forecasts["none"].mission_time_s / 1.6
    assert planned.mission_time_s < 1.05 * forecasts["full"].mission_time_s
    assert 0 < planned.moved_tile_count < forecasts["full"].moved_tile_count / 2


def test_floors_follow_the_speed_of_each_satellite():
    scenario, world, _ = build_walker_case(SLOW_ARITHMETIC)
    world = replace(world, tiles_per_s=np.where(np.arange(60) % 4 == 1, 5.0, 0.5))
    counts = forecast_case(scenario, world, WATER_ONLY_COUNTS).final_counts[:, 0]
    assert counts[1::4].mean() > 5 * counts[2::4].mean() > 0


def test_nothing_moves_if_the_whole_round_is_balanced():
    assert forecast_case(*build_walker_case(SLOW_ARITHMETIC)).moved_tile_count == 0


@pytest.mark.parametrize("policy", ["none", "full", "floor:100"])
def test_planned_predicts_no_loss_to_a_fixed_policy_beyond_the_tie_breaks(policy):
    planned, fixed = (
        forecast_case(*build_walker_case({"planner.policy": name})) for name in ("planned", policy)
    )
    assert planned.mission_time_s < 1.03 * fixed.mission_time_s


def test_an_algorithm_that_makes_no_progress_is_replaced_but_not_by_local_steps():
    algorithms = list_algorithms(GROUND | {"planner.policy": "free"}, 60, 0.3)
    assert set(algorithms) - {algorithms[0]}
    assert set(algorithms) - {algorithms[0]} <= {"shampoo", "kfac"}


def test_a_search_in_orbit_applies_only_after_its_charge_and_most_rounds_have_none():
    overrides = SLOW_ARITHMETIC | {"training.aggregator": "orbit", "planner.planning_s": 10}
    _, snapshots = run_epochs(*build_walker_case(overrides), 60)
    states = list(map(decode_state, snapshots[1:]))
    first = next(index for index, state in enumerate(states) if state.pending_decision)
    adopted = [state.decision for state in states].index(states[first].pending_decision)
    assert snapshots[adopted].time_s >= snapshots[first].time_s + 40
    assert len({state.decision for state in states}) < 6


def test_no_target_is_predicted_before_a_needed_class_comes_into_reach():
    forecast = forecast_case(*build_late_class_case())
    assert 550 < forecast.mission_time_s < 800
    assert sum(forecast.time_use) == pytest.approx(forecast.mission_time_s)


def test_time_without_energy_is_reported_as_such():
    overrides = {
        "energy.initial_wh": 48.5,
        "energy.allowance_wh_per_orbit": 24,
        "energy.eclipse_factor": 1,
    }
    case = build_walker_case(SLOW_ARITHMETIC | overrides | {"training.target_accuracy": 0.8})
    time_use = forecast_case(*case).time_use
    assert time_use.energy_wait_s > 2 * time_use.arithmetic_s


def test_tiles_that_travel_with_the_leader_count_for_its_lease():
    overrides = {"data.source": "synthetic", "training.target_accuracy": 0.92}
    scenario = load_scenario(REPOSITORY_ROOT / "examples/orbit.toml", overrides, ["pairwise"])
    assert (
        decide_first(scenario, build_world(scenario), build_shard_counts(600)).action.target_name
        == CARRIED_TILES
    )


@pytest.mark.parametrize(("progress", "trainer_count"), [(0.9, 1), (1.1, 0)])
def test_a_leader_with_carried_tiles_waits_for_a_long_absent_class_after_the_predicted_end(
    progress, trainer_count
):
    overrides = {"training.aggregator": "orbit", "training.target_accuracy": 0.85}
    case = build_table_world(2, connect_pairs([(2, 0)]), AUTO | overrides)
    planner = build_planner(*case, [[5000] * 9 + [0], [0] * 9 + [5000]])
    snapshot = msgspec.structs.replace(planner.build_initial_snapshot(), leader=0)
    state = planner.restore_state(snapshot)
    state.adopt_decision(decide(planner, snapshot, state), 0.0)
    state.path = msgspec.structs.replace(state.path, carried_tile_count=500.0)
    state.progress, state.missed_progress = ProgressState(progress), (0.0,) * 9 + (0.6,)
    draft, _ = planner._draft_epoch(snapshot, msgspec.structs.replace(state, is_training=True))
    assert len(draft.training) == trainer_count


@pytest.mark.parametrize(("missed_progress", "trainer_count"), [(0.1, 1), (0.3, 0)])
def test_a_leader_with_carried_tiles_waits_for_a_long_absent_class_under_a_recall_target(
    missed_progress, trainer_count
):
    overrides = {"training.aggregator": "orbit", "training.target_accuracy": 0.7}
    overrides |= {"training.target_class_recall": 0.5}
    case = build_table_world(2, connect_pairs([(2, 0)]), AUTO | overrides)
    planner = build_planner(*case, [[5000] * 9 + [0], [0] * 9 + [5000]])
    snapshot = msgspec.structs.replace(planner.build_initial_snapshot(), leader=0)
    state = planner.restore_state(snapshot)
    state.adopt_decision(decide(planner, snapshot, state), 0.0)
    state.path = msgspec.structs.replace(state.path, carried_tile_count=500.0)
    state.missed_progress, state.is_training = (0.0,) * 9 + (missed_progress,), True
    assert len(planner._draft_epoch(snapshot, state)[0].training) == trainer_count


def test_a_few_selected_trainers_hold_every_class():
    counts = build_shard_counts(60)
    assert counts[select_trainers(counts, 1 / 4)].any(0).all()


def test_time_before_the_first_contact_is_reported_as_waiting():
    scenario, world = build_table_world(1, connect_pairs([(1, 0)], 5000), GROUND)
    forecast = forecast_case(scenario, world, np.full((1, 10), 2000))
    assert forecast.time_use.contact_wait_s == pytest.approx(5000, rel=0.01)


def test_trainers_with_too_few_tiles_wait_for_others():
    contacts = connect_pairs([(3, 0)]) + connect_pairs([(3, 1), (3, 2)], 900)
    overrides = GROUND | {"training.algorithm": "shampoo", "training.max_contact_wait_s": 10}
    label_counts = np.repeat([[2], [200], [200]], 10, 1)
    schedules, _ = run_epochs(*build_table_world(3, contacts, overrides), label_counts, 320)
    rounds = [schedule for schedule in schedules if len(schedule.training)]
    starts_s = np.array([schedule.start_s for schedule in rounds if len(schedule.training) == 1])
    # A few rounds make further versions, at growing intervals.
    assert len(starts_s) > 5 and (starts_s[1:] > 1.25 * starts_s[:-1]).all()
    assert len(rounds[-1].training) == 3


def test_a_cohort_in_orbit_waits_for_classes_without_which_it_makes_no_progress():
    contacts = connect_pairs([(2, 0)]) + connect_pairs([(0, 1)], 4000)
    overrides = AUTO | {"training.aggregator": "orbit", "planner.policy": "none"}
    label_counts = np.array([[5000] * 9 + [0], [0] * 9 + [5000]])
    case = build_table_world(2, contacts, overrides | {"training.target_accuracy": 0.85})
    schedules, snapshots = run_epochs(*case, label_counts, 300)
    assert decode_state(snapshots[-1]).progress.progress < 0.53
    starts_s = [epoch.start_s for epoch in schedules if len(epoch.training)]
    assert starts_s[-1] > 1.2 * starts_s[-2] > 200


def test_the_lease_of_a_pretrained_model_waits_for_its_weights():
    contacts = [(1, 0, 0, 9000, 1e6), (0, 1, 0, 9000, 1e9)]
    scenario, world = build_table_world(1, contacts, AUTO | {"training.aggregator": "orbit"})
    profile = build_profile(scenario)
    profile = msgspec.structs.replace(profile, layout=replace(profile.layout, is_pretrained=True))
    forecast = forecast_run(Planner(scenario, world, np.full((1, 10), 2000), CLASS_NAMES, profile))
    assert 800 < forecast.phases[0].start_s < 850


def test_a_fixed_policy_gets_the_sooner_aggregator_if_ground_rounds_would_outlast_a_pass():
    overrides = {
        "planner.policy": "none",
        "training.aggregator": "auto",
        "training.tiles_per_s": 50,
        "data.tile_bytes": 27e6,
        "links.max_range_km": 9000,
        "links.terminal_count": 2,
        "ground.rate_bps": 5e6,
        "ground.uplink_rate_bps": 100e3,
        "ground.terminal_count": 1,
    } | WHOLE_MODEL
    times_s = {}
    for aggregator in "auto", "ground", "orbit":
        inputs = load_inputs(load_scenario(None, overrides | {"training.aggregator": aggregator}))
        forecast = forecast_case(inputs.scenario, inputs.world, inputs.label_counts)
        times_s[aggregator] = forecast.mission_time_s
    assert times_s["ground"] > 10_000
    assert times_s["auto"] <= 1.1 * min(times_s.values())


def test_a_leader_does_not_train_alone_because_a_model_hop_outlasts_its_last_round():
    contacts = connect_pairs([(2, 0)]) + connect_pairs([(0, 1)], rate_bps=1e7)
    overrides = {"training.aggregator": "orbit", "planner.policy": "none"}
    overrides |= {"training.algorithm": "shampoo", "training.tiles_per_s": 500}
    scenario, world = build_table_world(2, contacts, AUTO | overrides)
    planner = build_planner(scenario, world, [[20] * 10, [2000] * 10])
    snapshot = msgspec.structs.replace(planner.build_initial_snapshot(), leader=0)
    state = planner.restore_state(snapshot)
    state.round_s, state.path = 1.0, LeaderPath((0.0,), (0,), expiry_s=1e4)
    state.adopt_decision(decide(planner, snapshot, state), 0.0)
    snapshot = msgspec.structs.replace(snapshot, planner_state=state.to_bytes())
    assert len(planner.schedule_epoch(snapshot).training) == 2


def test_a_round_does_not_wait_for_the_return_of_a_class_that_has_just_trained():
    contacts = connect_pairs([(2, 0)]) + connect_pairs([(2, 1)], 0, 20)
    contacts += [(2, 1, 20, 25, 1e9), *connect_pairs([(2, 1)], 250)]
    overrides = GROUND | {"training.algorithm": "shampoo", "training.tiles_per_s": 500}
    label_counts = np.array([[2000] * 9 + [0], [2000] * 10])
    schedules, _ = run_epochs(*build_table_world(2, contacts, overrides), label_counts, 20)
    assert next(epoch for epoch in schedules if epoch.deadline_s > 20).deadline_s < 30


@pytest.mark.parametrize("water_only_count", [24, 30])
def test_the_first_move_is_chosen_however_small_its_predicted_gain(water_only_count):
    counts = np.where(np.arange(60)[:, None] < water_only_count, WATER_ONLY_COUNTS[1], 2000)
    case = build_walker_case(
        SLOW_ARITHMETIC | {"data.tile_bytes": 1.5e9, "data.storage_bytes": 1e16}
    )
    selection = select_first_decision(build_planner(*case[:2], counts))
    unmoved, moved, *_ = selection.candidates
    assert moved.arrival_s < unmoved.arrival_s
    assert selection.best.proposal.has_move


def test_a_leader_stops_training_long_after_the_predicted_end_until_it_gets_accuracies():
    overrides = {"training.aggregator": "orbit", "training.algorithm": "shampoo"}
    overrides |= {"training.target_accuracy": 0.6, "training.samples_per_round": 2000}
    case = build_table_world(1, connect_pairs([(1, 0)], end_s=2e4), AUTO | overrides)
    _, snapshots = run_epochs(*case, np.full((1, 10), 20_000), 200)
    assert 9 < decode_state(snapshots[-1]).progress.progress < 12


def test_a_demanding_target_postpones_no_round_that_reaches_all_tiles():
    overrides = {"training.target_accuracy": 0.99, "training.samples_per_round": 16}
    scenario, world, _ = build_walker_case(GROUND | {"training.algorithm": "shampoo"} | overrides)
    counts = np.full((60, 10), 2)
    counts[:, 0], counts[0] = 450, 5000
    _, snapshots = run_epochs(scenario, world, counts, 8)
    assert snapshots[-1].round_count == 8
