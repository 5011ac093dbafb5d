"""The generator of fleets, and the measures of benchmarks/planner."""

import importlib
import json

import pytest
from support.paths import REPOSITORY_ROOT

from orbital_rebalancer.scenario.loader import apply_overrides
from orbital_rebalancer.scenario.schema import Scenario


@pytest.fixture
def import_benchmark(monkeypatch):
    monkeypatch.syspath_prepend(REPOSITORY_ROOT)
    return lambda name: importlib.import_module(f"benchmarks.planner.{name}")


def build_run(time_s, status="reached", forecast_s=None):
    forecast_s = forecast_s or time_s
    return {
        "status": status,
        "mission_time_s": time_s,
        "energy_wh": 1.0,
        "predicted_mission_time_s": forecast_s,
        "predicted_interval_s": [forecast_s / 1.5, forecast_s * 1.5],
    }


def test_fleets_are_valid_repeatable_and_varied(import_benchmark):
    generator = import_benchmark("fleets")
    fleets = [generator.draw_fleet(1, index) for index in range(30)]
    assert fleets[7] == generator.draw_fleet(1, 7) != generator.draw_fleet(3, 7)
    scenarios = [apply_overrides(Scenario(), fleet.settings, validate=False) for fleet in fleets]
    assert all(100 <= len(fleet.speed_ratios) <= 300 for fleet in fleets)
    assert all(
        50e6 <= item.links.min_rate_bps <= item.links.max_rate_bps <= 1e10 for item in scenarios
    )
    assert {item.links.terminal_count for item in scenarios} == {1, 2, 3, 4}
    assert len({item.data.skew for item in scenarios}) == 7
    assert sum(":" in item.training.model for item in scenarios) == 3


@pytest.mark.processes
def test_the_alternative_is_selected_on_another_seed(import_benchmark, tmp_path):
    """Every result exists, so nothing is executed."""
    execution, measures = import_benchmark("execution"), import_benchmark("measures")
    for index, name in enumerate(execution.ALTERNATIVES):
        forecast = {"reaches_target": True, "mission_time_s": 1}
        (tmp_path / f"{name}-1.forecast.json").write_text(json.dumps(forecast))
        status = "missed" if index == 0 else "reached"
        (tmp_path / f"{name}-1.json").write_text(json.dumps(build_run(100 + index, status)))
        (tmp_path / f"{name}-2.json").write_text(json.dumps(build_run(500 - 100 * (index > 1))))
    (tmp_path / "planned-2.json").write_text(json.dumps(build_run(250, forecast_s=500)))
    options = execution.Options(1, 2, 1.0, is_selected_by_forecast=False)
    execution.FleetBenchmark(Scenario(), tmp_path, options).compare_settings()
    comparison = measures.read_comparison(import_benchmark("fleets").draw_fleet(1, 0), tmp_path, 2)
    text = measures.format_comparisons([comparison])
    assert comparison.alternative_name == "none-orbit"
    assert "Time of `planned` over the best alternative: geometric mean 0.50" in text
    assert "median error 100.0%; 0 of 1 runs within" in text


def test_a_missed_target_is_reported_and_counts_against_the_forecast(import_benchmark):
    measures, fleet = import_benchmark("measures"), import_benchmark("fleets").draw_fleet(1, 4)
    missed = measures.Comparison(fleet, build_run(900, "missed"), "full-orbit", build_run(9), True)
    text = measures.format_comparisons([missed])
    assert "only an alternative reaches the target: [4]" in text
    assert "0 of 1 runs within" in text


@pytest.mark.processes
def test_a_missing_forecast_is_computed(import_benchmark, tmp_path):
    execution = import_benchmark("execution")
    overrides = {"data.tiles_per_satellite": 200, "training.target_accuracy": 0.7}
    options = execution.Options(1, 2, 300.0, is_selected_by_forecast=True)
    benchmark = execution.FleetBenchmark(apply_overrides(Scenario(), overrides), tmp_path, options)
    assert 0 < benchmark._load_forecast_s("none-orbit", 2) < float("inf")
