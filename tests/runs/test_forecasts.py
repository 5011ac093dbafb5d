from unittest.mock import Mock

from orbital_rebalancer.planning import forecast
from orbital_rebalancer.runs.forecasts import load_forecast
from orbital_rebalancer.runs.inputs import load_inputs
from orbital_rebalancer.scenario.loader import load_scenario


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
