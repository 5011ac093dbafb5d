from unittest.mock import Mock

import orbital_rebalancer as orbital
from orbital_rebalancer.planning import forecast
from orbital_rebalancer.runs.forecasts import load_forecast
from orbital_rebalancer.runs.inputs import load_inputs
from orbital_rebalancer.scenario.loader import apply_overrides, load_scenario


def test_a_forecast_is_reused_until_an_input_changes(tmp_path, monkeypatch):
    monkeypatch.setenv("ORBITAL_REBALANCER_CACHE", str(tmp_path / "cache"))
    monkeypatch.setattr(forecast, "forecast_run", spy := Mock(wraps=forecast.forecast_run))
    path, summaries = tmp_path / "overrides.csv", []
    for tiles_per_s, policy in [(500, "none"), (500, "none"), (5, "none"), (5, "full")]:
        path.write_text(f"satellite,tiles_per_s\nsat0,{tiles_per_s}\n")
        settings = {"constellation.overrides": path, "planner.policy": policy}
        job = load_inputs(load_scenario(None, settings))
        summaries.append(
            load_forecast(job.scenario, job.world, job.label_counts, job.class_names, job.profile)
        )
    assert summaries[0] == summaries[1] != summaries[2]
    assert spy.call_count == 3


def test_an_extended_run_has_the_forecast_of_its_new_horizon(tmp_path):
    scenario = load_scenario(None, {"training.horizon_s": 4, "planner.policy": "none"})
    assert orbital.run(scenario, output=tmp_path).summary["predicted_mission_time_s"] is None
    summary = orbital.resume(tmp_path, ["training.horizon_s=3000"]).summary
    plan = orbital.plan(apply_overrides(scenario, {"training.horizon_s": 3000})).summary
    for key in "predicted_mission_time_s", "ground_training_s":
        assert summary[key] == plan[key] > 0
