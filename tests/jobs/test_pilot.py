import pytest

from orbital_rebalancer.jobs import pilot
from orbital_rebalancer.jobs.inputs import load_inputs
from orbital_rebalancer.prediction.pilot import list_pilot_trials
from orbital_rebalancer.prediction.placements import predict_held_rounds
from orbital_rebalancer.prediction.predictor import build_predictor
from orbital_rebalancer.prediction.trials import TrialSpec, run_trial
from orbital_rebalancer.scenario.loader import load_scenario
from orbital_rebalancer.training import trial
from orbital_rebalancer.training.recipes import build_recipe

# Neither the tile size nor the learning rate is in the fit, so the default constants are wrong.
OVERRIDES = {
    "data.skew": "iid",
    "data.tile_size": 8,
    "training.model": "mlp",
    "training.algorithm": "fedavgm",
    "training.learning_rate": 0.002,
    "training.samples_per_round": 128,
    "training.target_accuracy": 0.45,
}


@pytest.fixture(autouse=True)
def shrink_tile_pool(monkeypatch):
    monkeypatch.setattr(trial, "MAX_POOL_TILES_PER_CLASS", 2000)


def load_job(overrides):
    return load_inputs(load_scenario(None, OVERRIDES | overrides))


def test_a_pilot_corrects_the_prediction_of_the_run():
    piloted, unpiloted = load_job({}), load_job({"planner.pilot": False})
    scenario, counts = piloted.scenario, piloted.label_counts
    recipe = build_recipe("fedavgm", scenario.training)
    pool = trial.render_tile_pool(scenario, piloted.dataset, piloted.world)
    spec = TrialSpec(recipe, counts, 128, 0, 100, scenario.seed)
    actual = run_trial(scenario, piloted.dataset, pool, piloted.trainer, spec).round_count
    default, calibrated = (
        predict_held_rounds(build_predictor(scenario, job.profile, recipe), counts, 128, "quota")
        for job in (unpiloted, piloted)
    )
    assert default < 0.5 * actual
    assert calibrated == pytest.approx(actual, rel=0.3)
    assert "2 link-free trials" in " ".join(piloted.notices)


def test_every_policy_and_seed_reads_the_same_cached_pilot(monkeypatch):
    expected = load_job({}).pilot
    monkeypatch.delattr(pilot, "train_pilot")
    assert load_job({"planner.policy": "full", "seed": 5}).pilot == expected


def test_a_pilot_finds_that_a_target_is_not_reachable():
    job = load_job({"training.target_accuracy": 0.99, "training.learning_rate": 0.25})
    assert "is not reachable: trials on this job level off" in job.profile.unreachable_reason
    assert job.profile.unreachable_reason in " ".join(job.notices)


def test_a_job_inside_the_fit_needs_no_pilot():
    assert load_inputs(load_scenario(None)).pilot is None


@pytest.mark.parametrize(("parameter_count", "has_pilot"), [(10**6, True), (10**6 + 1, False)])
def test_a_model_above_a_million_parameters_gets_no_pilot(monkeypatch, parameter_count, has_pilot):
    job = load_job({})
    monkeypatch.setattr(job.trainer, "parameter_count", parameter_count)
    assert (job.pilot is not None) == has_pilot
    assert (job.profile.calibration is not None) == has_pilot


def test_the_pilot_measures_small_and_large_rounds_of_the_candidates_with_one_gradient():
    job = load_inputs(load_scenario(None, {"data.tile_size": 8}))
    specs = list_pilot_trials(job.scenario, job.world, job.label_counts, job.trainer.model.layout)
    batches = [(spec.recipe.algorithm, spec.sample_total * len(spec.held_counts)) for spec in specs]
    assert batches == [("shampoo", 320), ("shampoo", 1600), ("kfac", 1600)]


def test_a_pilot_finds_the_ceiling_of_other_images():
    """Tiles of 4 pixels hide the textures, so few tiles suffice for a far lower accuracy."""
    job = load_inputs(load_scenario(None, {"data.tile_size": 4, "training.target_accuracy": 0.6}))
    predictor = build_predictor(
        job.scenario, job.profile, build_recipe("shampoo", job.scenario.training)
    )
    assert predictor.constants["ceiling"] == pytest.approx(0.7, abs=0.08)
