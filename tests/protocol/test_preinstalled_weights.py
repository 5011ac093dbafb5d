"""With training.preinstalled, no lease and no broadcast carries the initial weights."""

from itertools import groupby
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
    write_contacts,
)
from support.recording import Recording

from orbital_rebalancer.planning import stage_choice
from orbital_rebalancer.planning.forecast.run_forecast import forecast_run
from orbital_rebalancer.planning.search import strategy
from orbital_rebalancer.records.log import Plan, Succession
from orbital_rebalancer.records.recipe import Stage
from orbital_rebalancer.simulation.driver import InProcessCluster
from orbital_rebalancer.training import cost, stage_release
from orbital_rebalancer.training.models import stages
from orbital_rebalancer.training.models.layout import ParameterLayout

pytest.importorskip("torch")
SETTINGS = {
    "data.tile_size": 8,
    "planner.policy": "none",
    "training.algorithm": "auto",
    "training.horizon_s": 70,
    "training.model": "support.pretrained_models:build_partly_frozen",
    "training.preinstalled": True,
    "training.target_accuracy": 0.9,
}
GROUND = {"training.aggregator": "ground"}
ALL_STAGES = [Stage.HEAD, Stage.TIED_UPDATE, Stage.WHOLE]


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


def run_job(job):
    return run_to_end(InProcessCluster(job, evaluate=lambda _: np.full(10, 0.5)))


def list_round_plans(cluster):
    return [plan for plan in list_records(cluster, Plan) if plan.round]


def list_visited_stages(cluster):
    stages = (plan.schedule.recipe.stage for plan in list_round_plans(cluster))
    return [stage for stage, _ in groupby(stages)]


@pytest.mark.simulated
@pytest.mark.parametrize("aggregator", ["ground", "orbit"])
@pytest.mark.parametrize(
    "settings",
    [
        {},
        {"training.solve_head": False},
        {"training.algorithm": "scaffold"},
        {"training.algorithm": "kfac", "training.broadcast_bits": 3},
        {"training.model": "conv_net"},
    ],
    ids=["head", "tied", "server vector", "shaped", "new model"],
)
def test_only_the_first_broadcast_has_no_weights(tmp_path, aggregator, settings):
    settings = settings | {"training.aggregator": aggregator, "training.horizon_s": 30}
    job = build_mesh_job(tmp_path, **SETTINGS | settings)
    first, *others = list_round_plans(cluster := run_job(job))
    assert first.schedule.recipe.omits_model and first.round.broadcast_byte_count < 200
    assert others and not any(plan.schedule.recipe.omits_model for plan in others)
    assert all(plan.round.broadcast_byte_count > 1000 for plan in others)
    has_frozen = bool(job.trainer.model.layout.frozen)
    assert {plan.schedule.recipe.omits_frozen for plan in [first, *others]} == {has_frozen}
    assert get_violation_codes(cluster) == set()


@pytest.mark.simulated
def test_exact_training_gives_the_same_models_as_with_sent_weights(tmp_path):
    models = []
    for is_preinstalled in (False, True):
        settings = {"training.algorithm": "fedavgm", "training.update_bits": 64}
        settings |= GROUND | {"training.preinstalled": is_preinstalled}
        job, versions = build_mesh_job(tmp_path, **SETTINGS | settings), []

        def evaluate(parameters, versions=versions):
            versions.append(parameters.copy())
            return np.full(10, 0.5)

        InProcessCluster(job, evaluate=evaluate).run_until_epoch(2)
        models.append(versions)
    assert len(models[0]) == 2 and np.array_equal(*models)


@pytest.mark.simulated
def test_first_lease_does_not_wait_for_an_uplink_of_the_model(tmp_path):
    """The model takes 160 s on the one uplink."""
    contacts, starts_s = write_contacts(tmp_path, ["gs0,sat2,0,9000,1e6"]), []
    for is_preinstalled in (False, True):
        settings = {"training.preinstalled": is_preinstalled, "training.horizon_s": 200}
        job = build_mesh_job(tmp_path, **SETTINGS | contacts | settings)
        cluster = build_cluster(job)
        while not list_records(cluster, Succession):
            assert cluster.run_step()
        starts_s.append(list_records(cluster, Succession)[0].time_s)
        snapshot = job.planner.build_initial_snapshot()
        state = job.planner.restore_state(snapshot)
        bits = job.planner.strategy.count_granted_model_bits(snapshot, state)
        assert bits == (0 if is_preinstalled else 8 * 20e6)
    assert starts_s[0] > 160 and starts_s[1] < 10


PARTLY_LOADED = {
    "training.model": "support.pretrained_models:build_with_small_backbone",
    "training.preinstalled": False,
}


@pytest.mark.simulated
def test_first_lease_carries_the_loaded_part_of_a_new_model(tmp_path):
    """The whole model would take 160 s on the one uplink."""
    settings = write_contacts(tmp_path, ["gs0,sat2,0,9000,1e6"]) | PARTLY_LOADED
    job = build_mesh_job(tmp_path, **SETTINGS | settings)
    cluster, share = run_job(job), (432 + 256) / job.trainer.parameter_count
    assert 160 * share < list_records(cluster, Succession)[0].time_s < 160 * share + 10
    snapshot = job.planner.build_initial_snapshot()
    state = job.planner.restore_state(snapshot)
    bits = job.planner.strategy.count_granted_model_bits(snapshot, state)
    assert bits == pytest.approx(share * 8 * 20e6)
    assert get_violation_codes(cluster) == set()


@pytest.mark.simulated
@pytest.mark.parametrize("standbys", [(), (1,)])
@pytest.mark.parametrize("start_s", [2, 24])
def test_partly_loaded_model_survives_the_loss_of_its_leader(tmp_path, start_s, standbys):
    job = build_mesh_job(tmp_path, **SETTINGS | PARTLY_LOADED | {"training.horizon_s": 110})
    faults = [build_fault("wipe_disk", (0,), start_s, start_s + 25)]
    cluster = run_to_end(build_cluster(job, faults, ScriptedPlanner(job.planner, standbys)))
    assert len({record.leader for record in list_records(cluster, Succession)}) > 1
    assert get_violation_codes(cluster) == set()


@pytest.mark.simulated
def test_checker_rejects_a_lease_without_the_loaded_part(tmp_path, monkeypatch):
    monkeypatch.setattr(ParameterLayout, "list_uplinked_segments", lambda *_: ())
    cluster = run_job(build_mesh_job(tmp_path, **SETTINGS | PARTLY_LOADED))
    assert get_violation_codes(cluster) == {"leader-without-state"}


@pytest.mark.simulated
@pytest.mark.parametrize("aggregator", ["ground", "orbit"])
def test_job_solves_the_head_once_and_frees_the_taps_if_it_stalls(tmp_path, aggregator):
    settings = {
        "training.aggregator": aggregator,
        "training.model": "support.pretrained_models:build_model",
    }
    cluster = run_job(build_mesh_job(tmp_path, **SETTINGS | settings))
    assert list_visited_stages(cluster) == ALL_STAGES
    (head, *plans), rounds = list_round_plans(cluster), {}
    for plan in plans:
        rounds[plan.schedule.recipe.stage] = plan.round
    tied, whole = rounds.values()
    assert head.round.sample_cost < tied.sample_cost < 0.8 * whole.sample_cost
    assert tied.value_count < whole.value_count / 4
    assert tied.broadcast_byte_count < whole.broadcast_byte_count / 3
    assert get_violation_codes(cluster) == set()


def test_forecast_prices_the_first_round_once(tmp_path):
    """The broadcast on the one slow uplink is most of a round."""
    settings = write_contacts(tmp_path, ["gs0,sat2,0,9000,1e6"]) | {"training.horizon_s": 8000}
    settings |= {"training.algorithm": "shampoo", "training.target_accuracy": 0.5} | GROUND
    sent, preinstalled = (
        forecast_run(build_mesh_job(tmp_path, **SETTINGS | settings | other).planner)
        for other in ({"training.preinstalled": False}, {})
    )
    round_s = sent.mission_time_s / sent.round_count
    saved_s = round_s * preinstalled.round_count - preinstalled.mission_time_s
    assert sent.round_count > 3 and 0.2 * round_s < saved_s < 1.5 * round_s


@pytest.mark.simulated
@pytest.mark.parametrize("start_s", [2, 8, 24])
@pytest.mark.parametrize(
    ("standbys", "kind", "targets"),
    [((1,), "partition", (0, 2, 4)), ((), "wipe_disk", (0,)), ((1,), "wipe_disk", (3,))],
)
def test_failures_and_restarts_give_one_valid_run(tmp_path, start_s, standbys, kind, targets):
    job = build_mesh_job(tmp_path, **SETTINGS | {"training.horizon_s": 110})
    planner, rng = ScriptedPlanner(job.planner, standbys), Random(start_s)
    faults = [build_fault(kind, targets, start_s, start_s + 25)]
    expected, cluster = (build_cluster(job, faults, planner) for _ in range(2))
    while cluster.run_step():
        if rng.random() < 0.003:
            cluster.restart_job()
    visited_stages = list_visited_stages(cluster)
    assert (visited_stages[0], visited_stages[-1]) == (Stage.HEAD, Stage.WHOLE)
    assert len(cluster.log.read_terms()) > 1
    assert cluster.tensors.files == run_to_end(expected).tensors.files
    assert get_violation_codes(cluster) == set()


@pytest.mark.simulated
@pytest.mark.parametrize(
    ("settings", "expected"),
    [
        (GROUND | {"training.algorithm": "shampoo"}, {"wrong-base-model"}),
        ({}, {"wrong-base-model", "leader-without-state"}),
    ],
)
def test_checker_rejects_omitted_weights_that_are_not_preinstalled(tmp_path, settings, expected):
    settings = settings | {"training.model": "support.pretrained_models:build_model"}
    cluster = run_job(job := build_mesh_job(tmp_path, **SETTINGS | settings))
    training = replace(job.scenario.training, preinstalled=False)
    object.__setattr__(job, "scenario", replace(job.scenario, training=training))
    assert expected <= get_violation_codes(cluster)


@pytest.mark.simulated
def test_checker_rejects_a_tied_update_after_the_taps_were_free(tmp_path, monkeypatch):
    order = (Stage.TIED_UPDATE, Stage.WHOLE)
    monkeypatch.setattr(strategy, "list_stages", lambda *_: order)
    job = build_mesh_job(tmp_path, **SETTINGS | GROUND)
    get_option = job.planner.strategy.get_option

    def get_current_option(_, state):
        return get_option(state.decision.action, order[not state.progress.round_count])

    monkeypatch.setattr(strategy.Strategy, "get_current_option", get_current_option)
    cluster = InProcessCluster(job)
    cluster.run_until_epoch(2)
    assert get_violation_codes(cluster) == {"wrong-base-model"}


@pytest.mark.simulated
@pytest.mark.parametrize(
    ("module", "name"), [(stages, "_count_filter_flops"), (cost, "count_expansion_flops")]
)
def test_checker_recounts_the_operations_of_a_tied_update(tmp_path, monkeypatch, module, name):
    monkeypatch.setattr(module, name, lambda *_: 0)
    # No other test has the weights of this seed, so none shares the cached layouts.
    seed = {"seed": 100 + len(name)}
    cluster = InProcessCluster(build_mesh_job(tmp_path, **SETTINGS | GROUND | seed))
    cluster.run_until_epoch(2)
    assert get_violation_codes(cluster) == {"wrong-training-charge"}


def record_first_rounds(directory):
    cluster = InProcessCluster(build_mesh_job(directory, **SETTINGS | GROUND))
    cluster.run_until_epoch(2)
    run = Recording.from_cluster(cluster)
    assert run.check().violations == []
    return run, [record for record in run.records if type(record) is Plan and record.round]


def list_messages(run, code):
    return [violation.message for violation in run.check().violations if violation.code == code]


@pytest.mark.simulated
@pytest.mark.parametrize(
    ("changes", "expected"),
    [
        ({"omits_model": True}, "the broadcast omits the model of round 1"),
        ({"stage": Stage.HEAD}, "the stage HEAD follows another round"),
    ],
)
def test_checker_rejects_a_first_rounds_recipe_in_the_second(tmp_path, changes, expected):
    run, (_, plan) = record_first_rounds(tmp_path)
    recipe = replace(plan.schedule.recipe, **changes)
    run.edit_record(plan, schedule=replace(plan.schedule, recipe=recipe))
    assert list_messages(run, "wrong-base-model") == [f"epoch 2: {expected}"]


@pytest.mark.simulated
@pytest.mark.parametrize(
    ("changes", "expected"),
    [
        ({"pass_flops": 1.0}, "a sample is charged 1 operations, but HEAD has"),
        ({"parameter_flops": (0.0, 0.0)}, "not charged for the moments"),
    ],
)
def test_checker_recounts_the_operations_of_the_head(tmp_path, changes, expected):
    run, (plan, _) = record_first_rounds(tmp_path)
    work = replace(plan.round.trainer_work, **changes)
    run.edit_record(plan, round=replace(plan.round, trainer_work=work))
    assert any(expected in message for message in list_messages(run, "wrong-training-charge"))
