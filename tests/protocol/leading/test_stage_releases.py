"""A job releases its stages by its accuracies, under either leader and through failures."""

from itertools import count, groupby
from random import Random

import numpy as np
import pytest
from msgspec.structs import replace
from support.orbit_jobs import (
    ScriptedPlanner,
    build_cluster,
    build_fault,
    build_mesh_job,
    get_violation_codes,
    list_records,
)

from orbital_rebalancer.planning import stage_choice
from orbital_rebalancer.planning.planner_state import PlannerState
from orbital_rebalancer.planning.stage_choice import MIN_SCARCITY_SLOWDOWN
from orbital_rebalancer.records.log import Plan, Succession
from orbital_rebalancer.records.recipe import Stage
from orbital_rebalancer.records.tensor_files import decode_tensors
from orbital_rebalancer.records.work import Kernel
from orbital_rebalancer.simulation.driver import InProcessCluster
from orbital_rebalancer.training import components, plateau, stage_release
from orbital_rebalancer.training.models import patch_cnn, stages

SETTINGS = {
    "data.tile_size": 8,
    "planner.policy": "none",
    "training.algorithm": "shampoo",
    "training.grow_kernels": True,
    "training.horizon_s": 70,
    "training.model": "patch_cnn",
    "training.target_accuracy": 0.9,
}
GROUND = {"training.aggregator": "ground"}


@pytest.fixture(autouse=True)
def judge_stages_early(monkeypatch):
    """That is after three rounds of these jobs. Their accuracy of 0.5 then releases a stage.

    The jobs have so few tiles that the planner would otherwise blame those, and keep the stage.
    """
    monkeypatch.setattr(stage_release, "MIN_TRAINING", 0.15)
    monkeypatch.setattr(stage_choice, "MIN_SCARCITY_SLOWDOWN", np.inf)


def run_to_end(cluster):
    while cluster.run_step():
        pass
    return cluster


def list_round_plans(cluster):
    return [plan for plan in list_records(cluster, Plan) if plan.round]


def list_visited_stages(cluster):
    recipes = (plan.schedule.recipe for plan in list_round_plans(cluster))
    return [stage for stage, _ in groupby(recipe.stage for recipe in recipes)]


@pytest.mark.simulated
@pytest.mark.parametrize("aggregator", ["ground", "orbit"])
def test_stalled_job_grows_its_rounds_and_exports_the_whole_model(tmp_path, aggregator):
    settings = {"training.model": "conv_net", "training.aggregator": aggregator}
    job, evaluated_sizes = build_mesh_job(tmp_path, **SETTINGS | settings), set()

    def evaluate(parameters):
        evaluated_sizes.add(len(parameters))
        return np.full(10, 0.5)

    cluster = run_to_end(InProcessCluster(job, evaluate=evaluate))
    assert list_visited_stages(cluster) == [Stage.TIED, Stage.DERIVATIVES, Stage.WHOLE]
    charges = {
        schedule.recipe.stage: (
            schedule.hops["bits"].max(),
            np.ptp(schedule.training[0].item()[1:]),
        )
        for schedule in (plan.schedule for plan in list_round_plans(cluster))
    }
    tied, derivatives, whole = np.array(list(charges.values()))
    assert (tied < 0.6 * derivatives).all() and (derivatives < 0.6 * whole).all()
    assert evaluated_sizes == {job.trainer.parameter_count}
    models = (data for name, data in cluster.tensors.archive.items() if "model" in name)
    shapes = {decode_tensors(data)["convolutions.4.weight"].shape for data in models}
    assert shapes == {(64, 64, 3, 3)}
    assert get_violation_codes(cluster) == set()


@pytest.mark.simulated
def test_job_keeps_its_stage_while_the_accuracy_approaches_the_target(tmp_path, monkeypatch):
    monkeypatch.setattr(stage_release, "MIN_TRAINING", 0.5)
    job, versions = build_mesh_job(tmp_path, **SETTINGS | GROUND), count(1)
    cluster = InProcessCluster(job, evaluate=lambda _: np.full(10, 0.9 - 0.5 / next(versions)))
    assert len(list_round_plans(run_to_end(cluster))) > 10
    assert list_visited_stages(cluster) == [Stage.TIED]


@pytest.mark.simulated
def test_job_keeps_its_stage_if_scarce_tiles_explain_a_flat_accuracy(tmp_path, monkeypatch):
    monkeypatch.setattr(stage_choice, "MIN_SCARCITY_SLOWDOWN", MIN_SCARCITY_SLOWDOWN)
    job = build_mesh_job(tmp_path, **SETTINGS | GROUND | {"training.model": "conv_net"})
    cluster = run_to_end(InProcessCluster(job, evaluate=lambda _: np.full(10, 0.5)))
    assert list_visited_stages(cluster) == [Stage.TIED]


@pytest.mark.simulated
def test_stage_that_saves_no_time_is_released_after_its_first_round(tmp_path):
    settings = {"ground.round_overhead_s": 20.0, "training.tiles_per_s": 5000, "ground.flops": 1e15}
    job = build_mesh_job(tmp_path, **SETTINGS | GROUND | settings)
    plans = list_round_plans(run_to_end(InProcessCluster(job)))
    assert [plan.schedule.recipe.stage for plan in plans[:2]] == [Stage.TIED, Stage.WHOLE]


def test_leader_without_accuracies_releases_after_the_predicted_rounds(tmp_path):
    planner = build_mesh_job(tmp_path, **SETTINGS).planner
    snapshot = planner.build_initial_snapshot()
    state = replace(planner.restore_state(snapshot), predicted_rounds=20.0)
    snapshot = replace(snapshot, planner_state=state.to_bytes())
    limit = round(20 * stage_choice.MAX_UNEVALUATED_PROGRESS)
    for round_count, expected in [(limit - 1, Stage.TIED), (limit + 1, Stage.WHOLE)]:
        state = planner.restore_state(replace(snapshot, round_count=round_count))
        assert state.stage_progress.stage is expected


@pytest.mark.parametrize(
    "fields", [{"planner_state": PlannerState().to_bytes()}, {"round_count": 3}], ids=str
)
def test_job_that_began_without_stages_continues_without_them(tmp_path, fields):
    planner = build_mesh_job(tmp_path, **SETTINGS | GROUND).planner
    snapshot = planner.build_initial_snapshot()
    assert planner.schedule_epoch(snapshot).recipe.stage is Stage.TIED
    assert planner.schedule_epoch(replace(snapshot, **fields)).recipe.stage is Stage.WHOLE


@pytest.mark.simulated
def test_only_rounds_of_the_whole_model_can_form_a_plateau(tmp_path, monkeypatch):
    added_counts = count()
    monkeypatch.setattr(plateau.PlateauDetector, "add_round", lambda *_: next(added_counts))
    cluster = run_to_end(InProcessCluster(build_mesh_job(tmp_path, **SETTINGS | GROUND)))
    is_whole = [plan.schedule.recipe.stage is Stage.WHOLE for plan in list_round_plans(cluster)]
    assert 0 < next(added_counts) == sum(is_whole) < len(is_whole)


@pytest.mark.simulated
@pytest.mark.parametrize("start_s", [8, 16, 24, 32])
@pytest.mark.parametrize(
    ("cause", "standbys", "kind", "targets"),
    [("takeover", (1,), "partition", (0, 2, 4)), ("rescue", (), "wipe_disk", (0,))],
)
def test_failures_and_restarts_around_a_release_give_one_valid_run(
    tmp_path, start_s, cause, standbys, kind, targets
):
    job = build_mesh_job(tmp_path, **SETTINGS | {"training.horizon_s": 110})
    planner, rng = ScriptedPlanner(job.planner, standbys), Random(start_s)
    faults = [build_fault(kind, targets, start_s, start_s + 25)]
    expected, cluster = (build_cluster(job, faults, planner) for _ in range(2))
    while cluster.run_step():
        if rng.random() < 0.003:
            cluster.restart_job()
    assert cause in [record.cause for record in list_records(cluster, Succession)[1:]]
    visited_stages = list_visited_stages(cluster)
    assert (visited_stages[0], visited_stages[-1]) == (Stage.TIED, Stage.WHOLE)
    assert len(cluster.log.read_terms()) > 1
    assert cluster.tensors.files == run_to_end(expected).tensors.files
    assert get_violation_codes(cluster) == set()


@pytest.fixture
def clear_layout_caches():
    caches = stages._build_stage_layout, stages.list_shared_ranges, components.get_components
    for cache in caches:
        cache.cache_clear()
    yield
    for cache in caches:
        cache.cache_clear()


@pytest.mark.simulated
@pytest.mark.usefixtures("clear_layout_caches")
@pytest.mark.parametrize(
    ("name", "substitute"),
    [("_count_filter_flops", lambda *_: 0), ("count_filters", lambda kernel, stage: 0)],
    ids=["uncharged filters", "whole kernels in a tied round"],
)
def test_checker_recounts_the_operations_of_a_stage(tmp_path, monkeypatch, name, substitute):
    monkeypatch.setattr(stages, name, substitute)
    monkeypatch.setattr(stages, "MAX_COST_RATIO", 1.0)
    cluster = InProcessCluster(build_mesh_job(tmp_path, **SETTINGS | GROUND))
    cluster.run_until_epoch(1)
    assert get_violation_codes(cluster) == {"wrong-training-charge"}


@pytest.mark.simulated
@pytest.mark.usefixtures("clear_layout_caches")
@pytest.mark.parametrize("excess_count", [1, 2])
def test_checker_rejects_kernels_with_too_many_positions(tmp_path, monkeypatch, excess_count):
    """They overstate what a stage saves, in the charge and in the log alike.

    No stride gives 5 positions, and 6 have more operations than the whole model.
    """
    monkeypatch.setattr(
        patch_cnn, "Kernel", lambda *fields: Kernel(*fields[:-1], fields[-1] + excess_count)
    )
    cluster = InProcessCluster(build_mesh_job(tmp_path, **SETTINGS | GROUND))
    cluster.run_until_epoch(1)
    assert get_violation_codes(cluster) == {"wrong-training-charge"}
