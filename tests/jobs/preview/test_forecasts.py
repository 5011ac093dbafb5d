"""A forecast or pilot in the cache is reused only while it is valid and intact."""

import re
from unittest.mock import Mock

import pytest
from support.commands import QUICK_OPTIONS, run_json_command

import orbital_rebalancer as orbital
from orbital_rebalancer.jobs.inputs import load_inputs
from orbital_rebalancer.jobs.preview.forecasts import ForecastJob, load_forecast
from orbital_rebalancer.planning.forecast import run_forecast as forecast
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
            load_forecast(
                ForecastJob(job.scenario, job.world, job.label_counts, job.class_names, job.profile)
            )
        )
    assert summaries[0] == summaries[1] != summaries[2]
    assert spy.call_count == 3


@pytest.mark.processes
def test_an_extended_run_has_the_forecast_of_its_new_horizon(tmp_path):
    scenario = load_scenario(None, {"training.horizon_s": 4, "planner.policy": "none"})
    assert orbital.run(scenario, output=tmp_path).summary["predicted_mission_time_s"] is None
    summary = orbital.resume(tmp_path, ["training.horizon_s=3000"]).summary
    plan = orbital.plan(apply_overrides(scenario, {"training.horizon_s": 3000})).summary
    for key in "predicted_mission_time_s", "ground_training_s":
        assert summary[key] == plan[key] > 0


@pytest.mark.processes
def test_changed_digits_in_the_cache_change_no_result(tmp_path, monkeypatch):
    """A damaged forecast or pilot in the cache is computed again."""
    monkeypatch.setenv("ORBITAL_REBALANCER_CACHE", str(tmp_path / "cache"))
    options = ["run", *QUICK_OPTIONS, "--set=data.tile_size=8", "--check", "--output"]
    expected = run_json_command(*options, tmp_path / "first")
    patterns = {
        "forecast.json": rb'("mission_time_s":\d+\.)(\d)',
        "pilot.json": rb'("sample_count":\d+)(\d)',
    }
    damaged = {}
    for name, pattern in patterns.items():
        for path in tmp_path.glob(f"cache/entries/*/{name}"):
            content, count = re.subn(
                pattern, lambda m: m[1] + bytes([m[2][0] ^ 1]), path.read_bytes()
            )
            assert count
            path.unlink()
            path.write_bytes(content)
            damaged[path] = content
    assert {path.name for path in damaged} == patterns.keys()
    summary = run_json_command(*options, tmp_path / "second")
    for key in ("verdict", "model_sha256", "predicted_mission_time_s"):
        assert summary[key] == expected[key]
    assert all(path.read_bytes() != content for path, content in damaged.items())
