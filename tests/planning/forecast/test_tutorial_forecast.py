"""Forecasts of the tutorial's split mesh, against the results of its runs.

Those runs had faster processors than the tutorial, whole kernels, and no target for the recall.
"""

from pathlib import Path

import pytest

from orbital_rebalancer.jobs.inputs import load_inputs
from orbital_rebalancer.jobs.job_setup import build_job
from orbital_rebalancer.planning.forecast.run_forecast import forecast_run
from orbital_rebalancer.scenario import loader


def forecast_split_mesh(overrides):
    path = Path(loader.__file__).with_name("builtin.toml")
    overrides = {"training.tiles_per_s": 50, "training.target_class_recall": 0} | overrides
    overrides["training.grow_kernels"] = False
    inputs = load_inputs(loader.load_scenario(path, overrides, ["split_mesh"]))
    return forecast_run(build_job(inputs, "forecast", inputs.profile).planner)


def test_forecast_schedules_beyond_the_idle_epochs_of_a_cohort_that_lacks_classes():
    """The run takes about 5,200 s, and that of the policy planned about 700 s."""
    assert forecast_split_mesh({"planner.policy": "none"}).mission_time_s > 2500


@pytest.mark.parametrize(("budget_wh", "expected"), [(8, False), (10, True)])
def test_forecast_requires_a_margin_on_the_energy_of_a_lease(budget_wh, expected):
    overrides = {"training.target_accuracy": 0.7, "training.energy_budget_wh": budget_wh}
    assert forecast_split_mesh(overrides).reaches_target == expected
