"""What `plan` reports when it has no prediction, or does not know the images."""

import numpy as np
import pytest

from orbital_rebalancer.datasets.synthetic import CLASS_NAMES
from orbital_rebalancer.jobs.inputs import load_inputs
from orbital_rebalancer.jobs.preview.plan import build_plan_report
from orbital_rebalancer.jobs.preview.validate import validate_inputs
from orbital_rebalancer.scenario.loader import load_scenario


def build_report(overrides):
    return build_plan_report(load_inputs(load_scenario(None, overrides)))


def test_a_forecast_that_ends_at_the_horizon_predicts_no_time():
    report = build_report({"training.horizon_s": 4})
    assert report["predicted_mission_time_s"] is report["predicted_mission_time_high_s"] is None
    assert "training.horizon_s = 4" in report["reason"]


def test_other_images_under_the_class_names_of_eurosat_have_no_known_ceiling(tmp_path):
    labels = np.arange(300) % 10
    noise = np.random.default_rng(0).integers(0, 9, (300, 20, 20, 3))
    images = (25 * labels[:, None, None, None] + noise).astype(np.uint8)
    np.savez(tmp_path / "images.npz", images=images, labels=np.array(CLASS_NAMES)[labels])
    overrides = {"data.source": str(tmp_path / "images.npz"), "planner.pilot": False}
    inputs = load_inputs(load_scenario(None, overrides | {"training.target_accuracy": 0.92}))
    assert inputs.profile.unreachable_reason is None
    assert "not fitted to these images" in inputs.notices[-1]


@pytest.mark.parametrize(
    ("overrides", "expected"),
    [
        ({"training.target_accuracy": 0.3}, ["off by a factor of 3."]),
        ({"training.target_accuracy": 0.3, "training.objective": "accuracy"}, []),
        ({"data.tile_size": 8}, ["the target may not be reachable."]),
        ({"data.tile_size": 8, "training.objective": "accuracy"}, ["off by a factor of 3."]),
    ],
)
def test_unfitted_notice_questions_only_a_target_that_may_be_unreachable(overrides, expected):
    inputs = load_inputs(load_scenario(None, overrides | {"planner.pilot": False}))
    notices = [notice for notice in inputs.notices if "not fitted" in notice]
    assert all(notice.endswith(suffix) for notice, suffix in zip(notices, expected, strict=True))


@pytest.mark.parametrize("has_pilot", [False, True])
def test_validation_omits_the_unfitted_notice_if_the_run_trains_a_pilot(has_pilot, tmp_path):
    inputs = load_inputs(load_scenario(None, {"data.tile_size": 8, "planner.pilot": has_pilot}))
    notices = validate_inputs(inputs, tmp_path, "in-process")["notices"]
    assert any("not fitted" in notice for notice in notices) != has_pilot
