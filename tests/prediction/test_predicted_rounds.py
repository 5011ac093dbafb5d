"""The predicted rounds agree with real training where they once were several times off."""

import dataclasses

import numpy as np
import pytest
from msgspec.structs import replace
from support.scheduling_worlds import build_profile

from orbital_rebalancer.jobs.inputs import load_inputs
from orbital_rebalancer.planning.forecast.snapshots import build_initial_snapshot
from orbital_rebalancer.planning.planner_state import PlannerState
from orbital_rebalancer.planning.stage_choice import select_stage
from orbital_rebalancer.prediction.calibration import JobProfile
from orbital_rebalancer.prediction.predictor import bind_held_counts, build_predictor
from orbital_rebalancer.prediction.progress import ProgressState
from orbital_rebalancer.prediction.trials import count_rounds_to_target
from orbital_rebalancer.records.recipe import Stage
from orbital_rebalancer.scenario.loader import load_scenario
from orbital_rebalancer.scenario.schema import DataSettings, Scenario, TrainingSettings
from orbital_rebalancer.training.recipes import build_recipe, list_recipes
from orbital_rebalancer.training.sampler import compute_expected_samples
from orbital_rebalancer.training.stage_release import StageProgress
from orbital_rebalancer.training.trial import Trial, render_tile_pool


def test_rare_classes_of_real_ground_tracks(shared_data):
    """A fleet like Planet's: 25 of 207 satellites train in each round, behind a slow uplink."""
    overrides = {
        "constellation.planes": 9,
        "constellation.satellites_per_plane": 23,
        "constellation.inclination_deg": 97.4,
        "ground.uplink_rate_bps": 250e3,
        "data.source": str(shared_data / "eurosat_rgb.zip"),
        "data.landcover": str(shared_data / "landcover_igbp.npz"),
        "data.skew": "ground_track",
        "data.tiles_per_satellite": 1000,
        "training.algorithm": "kfac",
        "training.grow_kernels": True,
        "training.target_accuracy": 0.8,
    }
    inputs = load_inputs(scenario := load_scenario(None, overrides))
    counts, rng = inputs.label_counts, np.random.default_rng(0)
    (recipe,) = list_recipes(scenario, inputs.profile.layout, inputs.world, counts)
    predictor = bind_held_counts(build_predictor(scenario, inputs.profile, recipe), 5 * counts)
    pool = render_tile_pool(scenario, inputs.dataset, inputs.world)
    trial, recipe = (
        Trial(scenario, inputs.dataset, pool, inputs.trainer),
        replace(recipe, stage=Stage.TIED),
    )
    accuracies, progress = [], 0.0
    while progress < 2 and not count_rounds_to_target(accuracies, 0.8):
        totals = 160 * (rng.permutation(207) < 25)
        accuracies.append(trial.run_round(recipe, counts, totals).recalls.mean())
        progress += 1 / predictor.predict_rounds(compute_expected_samples(counts, totals, "pooled"))
    assert 0.5 < progress < 2


@pytest.mark.parametrize(("sample_count", "measured_rounds"), [(600, 17), (950, 13)])
def test_a_pretrained_model_needs_few_rounds(sample_count, measured_rounds):
    """The rounds are those of ResNet-18 on EuroSAT to 0.9, in benchmarks/predictor/trials.jsonl."""
    pytest.importorskip("torch")
    training = TrainingSettings(model="conv_net", target_accuracy=0.9)
    layout = build_profile(Scenario(training=training)).layout
    layout = dataclasses.replace(layout, is_pretrained=True)
    scenario = Scenario(
        data=DataSettings(source="images"), training=replace(training, model="resnet:build")
    )
    predictor = build_predictor(scenario, JobProfile(layout), build_recipe("shampoo", training))
    rounds = predictor.predict_rounds(np.full((20, 10), sample_count / 200))
    assert rounds == pytest.approx(measured_rounds, rel=0.3)


@pytest.mark.parametrize(
    ("progress", "accuracy", "stage"),
    [(0.3, 0.7, Stage.TIED), (1.0, 0.7, Stage.WHOLE), (0.3, 0.22, Stage.WHOLE)],
)
def test_a_flat_accuracy_releases_no_stage_if_scarce_tiles_explain_it(progress, accuracy, stage):
    inputs = load_inputs(scenario := load_scenario(None, {"training.target_accuracy": 0.9}))
    predictor = build_predictor(
        scenario, inputs.profile, build_recipe("shampoo", scenario.training)
    )
    round_count = round(predictor.predict_rounds(np.full((1, 10), 400)))
    stage_progress = StageProgress(Stage.TIED)
    for number in range(1, round_count + 1):
        stage_progress = stage_progress.add_rounds(np.full(10, 400), range(number, number + 1), 3.0)
        stage_progress = stage_progress.add_accuracy(accuracy, number)
    state = PlannerState(
        progress=ProgressState(progress, round_count, evaluated_progress=progress),
        remaining_progress=0.4,
        stage_progress=stage_progress,
    )
    snapshot = build_initial_snapshot(inputs.world, inputs.label_counts)
    snapshot = replace(snapshot, round_count=round_count)
    select_stage(snapshot, state, (Stage.TIED, Stage.WHOLE), 0.9, None, predictor)
    assert state.stage_progress.stage is stage
