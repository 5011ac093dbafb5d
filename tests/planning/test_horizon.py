"""A job with a fixed duration is planned for its horizon."""

import numpy as np
import pytest
from msgspec.structs import replace
from support.scheduling_worlds import (
    build_planner,
    build_shard_counts,
    build_table_world,
    connect_pairs,
)

from orbital_rebalancer.planning.forecast.run_forecast import forecast_run
from orbital_rebalancer.planning.forecast.snapshots import advance_snapshot
from orbital_rebalancer.planning.ground.choice import SitePlanner
from orbital_rebalancer.planning.planner_state import PlannerState
from orbital_rebalancer.prediction.progress import ProgressState
from orbital_rebalancer.records.recipe import Stage
from orbital_rebalancer.training.stage_release import StageProgress

COUNT = GROUND = 4
SETTINGS = {
    "training.objective": "accuracy",
    "training.algorithm": "auto",
    "training.min_participation": "auto",
    "training.horizon_s": 600,
    "training.tiles_per_s": 1,
    "training.model_bytes": 1e6,
    "data.tile_bytes": 1e5,
}
CONTACTS = connect_pairs([(index, GROUND) for index in range(COUNT)], rate_bps=5e6)
RING = connect_pairs([(index, (index + 1) % COUNT) for index in range(COUNT)])
BALANCED_COUNTS = np.full((COUNT, 10), 200)


def build_fixed_planner(overrides=None, counts=BALANCED_COUNTS, contacts=CONTACTS):
    return build_planner(*build_table_world(COUNT, contacts, SETTINGS | (overrides or {})), counts)


def list_schedules(planner):
    """Return the plans of a run without faults that end by the horizon."""
    snapshot, schedules = planner.build_initial_snapshot(), []
    horizon_s = planner.scenario.training.horizon_s
    while (schedule := planner.schedule_epoch(snapshot)).deadline_s <= horizon_s:
        schedules.append(schedule)
        snapshot = advance_snapshot(snapshot, schedule, planner.world)
    return schedules


def test_a_short_job_has_many_rounds_and_the_last_ends_near_its_horizon():
    rounds = [item for item in list_schedules(build_fixed_planner()) if item.has_round]
    assert len(rounds) >= 8
    assert rounds[-1].deadline_s > 0.95 * SETTINGS["training.horizon_s"]


def test_the_planned_accuracy_rises_with_the_horizon_and_ignores_policy_and_budget():
    accuracies = [
        build_fixed_planner({"training.horizon_s": horizon_s}).get_horizon_accuracy()
        for horizon_s in (600, 2400, 9600)
    ]
    assert accuracies[0] < accuracies[1] < accuracies[2] < 1
    other = build_fixed_planner({"planner.policy": "full", "training.energy_budget_wh": 0.1})
    assert other.get_horizon_accuracy() == accuracies[0]
    assert build_fixed_planner({"training.objective": "time"}).get_horizon_accuracy() is None


def select_stage_after_flat_accuracy(accuracy, counts=BALANCED_COUNTS):
    stage_progress, round_count = StageProgress(Stage.TIED), 60
    for number in range(1, round_count + 1):
        stage_progress = stage_progress.add_rounds(np.full(10, 400), range(number, number + 1), 3.0)
        stage_progress = stage_progress.add_accuracy(accuracy, number)
    progress = ProgressState(0.01, round_count, evaluated_progress=1e-4)
    state = PlannerState(progress=progress, stage_progress=stage_progress)
    planner = build_fixed_planner({"training.horizon_s": 9000}, counts)
    changes = {"time_s": 1000.0, "round_count": round_count, "planner_state": state.to_bytes()}
    snapshot = replace(planner.build_initial_snapshot(), **changes)
    return planner.restore_state(snapshot).stage_progress.stage


def test_a_flat_accuracy_releases_the_stage_although_little_progress_is_predicted():
    assert select_stage_after_flat_accuracy(0.7) is not Stage.TIED


@pytest.mark.parametrize(
    ("rare_class_count", "accuracy", "is_kept"),
    [(4, 0.66, True), (4, 0.3, False), (1, 0.85, True), (1, 0.66, False), (0, 0.92, False)],
)
def test_a_flat_accuracy_keeps_the_stage_only_if_rare_classes_explain_it(
    rare_class_count, accuracy, is_kept
):
    counts = BALANCED_COUNTS.copy()
    counts[:, :rare_class_count] = 2
    assert (select_stage_after_flat_accuracy(accuracy, counts) is Stage.TIED) == is_kept


@pytest.mark.parametrize(
    "limit", [{"energy.allowance_wh_per_orbit": 40}, {"training.energy_budget_wh": 50}], ids=str
)
def test_full_keeps_no_energy_for_training_after_the_horizon(limit):
    settings = {"planner.policy": "full", "training.horizon_s": 120, "training.tiles_per_s": 20}
    settings |= {"training.algorithm": "fedavgm", "energy.initial_wh": 60}
    counts = build_shard_counts(COUNT, 4, 400)
    limited, unlimited = (
        forecast_run(build_fixed_planner(settings | item, counts, CONTACTS + RING)).moved_tile_count
        for item in (limit, {"energy.allowance_wh_per_orbit": 1000})
    )
    assert limited == unlimited > 0


@pytest.mark.parametrize(("ground_tiles_per_s", "prefers_ground"), [(200, True), (0.2, False)])
def test_planned_chooses_the_site_that_trains_more_by_the_horizon(
    ground_tiles_per_s, prefers_ground
):
    settings = {"planner.policy": "planned", "ground.tiles_per_s": ground_tiles_per_s}
    planner = build_fixed_planner(settings | {"ground.round_overhead_s": 3}, BALANCED_COUNTS // 10)
    assert SitePlanner(planner).prefers_ground == prefers_ground
