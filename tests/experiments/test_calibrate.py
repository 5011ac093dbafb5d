import json
import subprocess

import pytest
from support.commands import COMMAND
from support.scheduling_worlds import build_sgd_predictor

from orbital_rebalancer.base.errors import InfeasibleError, InputError
from orbital_rebalancer.experiments.calibrate import calibrate
from orbital_rebalancer.jobs.inputs import load_inputs
from orbital_rebalancer.prediction import trials
from orbital_rebalancer.prediction.placements import predict_held_rounds
from orbital_rebalancer.scenario.loader import apply_overrides, load_scenario
from orbital_rebalancer.training import trial
from orbital_rebalancer.training.recipes import build_recipe

# The learning rate is below the measured range, so the default constants are wrong.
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


def test_calibration_corrects_the_prediction_of_a_new_seed(tmp_path):
    scenario, path = load_scenario(None, OVERRIDES), tmp_path / "new" / "calibration.json"
    calibrate(scenario, path, job_count=1)

    inputs = load_inputs(scenario)
    pool = trial.render_tile_pool(scenario, inputs.dataset, inputs.world)
    spec = trials.TrialSpec(
        build_recipe("fedavgm", scenario.training), inputs.label_counts, 128, 0, 100, 0
    )
    actual = trials.run_trial(scenario, inputs.dataset, pool, inputs.trainer, spec).round_count
    default, calibrated = (
        predict_held_rounds(build_sgd_predictor(variant), inputs.label_counts, 128, "quota")
        for variant in (scenario, apply_overrides(scenario, {"planner.calibration": str(path)}))
    )
    assert default < 0.5 * actual
    assert calibrated == pytest.approx(actual, rel=0.3)


@pytest.mark.processes
def test_the_command_writes_the_same_file_for_any_job_count(tmp_path):
    command = [*COMMAND, "calibrate", "--json", "--repeats", "1"]
    command += [f"--set={key}={value}" for key, value in OVERRIDES.items()]
    for job_count in "13":
        arguments = ["--satellites", "4", "--jobs", job_count, "--output", tmp_path / job_count]
        result = subprocess.run([*command, *arguments], capture_output=True, check=True)
        report = json.loads(result.stdout)
        assert (report["satellite_count"], len(report["trials"])) == (4, 3)
    assert (tmp_path / "1").read_bytes() == (tmp_path / "3").read_bytes()


@pytest.mark.parametrize(
    "overrides", [{"training.target_accuracy": 0.99}, {"training.target_class_recall": 0.99}]
)
def test_an_unreachable_target_is_infeasible(overrides, tmp_path):
    scenario = load_scenario(None, OVERRIDES | overrides)
    with pytest.raises(InfeasibleError, match=r"0 of 3 trials.*best accuracy"):
        calibrate(scenario, tmp_path / "calibration.json", 1, 4, 300, job_count=1)
    assert not (tmp_path / "calibration.json").exists()


def test_an_existing_file_is_not_overwritten(tmp_path):
    path = tmp_path / "calibration.json"
    path.write_text("content")
    with pytest.raises(InputError, match="never overwritten"):
        calibrate(load_scenario(None, OVERRIDES), path)
    assert path.read_text() == "content"


@pytest.mark.parametrize("name", ["outdated.json", "new.json"])
def test_the_calibration_that_is_replaced_is_not_read(tmp_path, name):
    (tmp_path / "outdated.json").write_text("{}")
    scenario = load_scenario(None, OVERRIDES | {"planner.calibration": tmp_path / name})
    assert len(calibrate(scenario, tmp_path / "new.json", 1, 4, job_count=1)["trials"]) == 3
