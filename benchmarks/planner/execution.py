"""Forecasts and runs the settings of one fleet. Each result is a file, so a repetition resumes."""

import json
import math
import os
import shutil
import subprocess
import sys
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any, NamedTuple

import psutil

from orbital_rebalancer.experiments.seeds import apply_seed
from orbital_rebalancer.jobs.outputs import read_json, write_json
from orbital_rebalancer.results.status import read_progress
from orbital_rebalancer.runs.environment import SINGLE_THREAD_ENVIRONMENT
from orbital_rebalancer.scenario.loader import apply_overrides, format_scenario
from orbital_rebalancer.scenario.schema import Scenario

PLANNED = "planned"
ALTERNATIVES = {
    f"{policy.replace(':', '')}-{aggregator}": {
        "planner.policy": policy,
        "training.aggregator": aggregator,
    }
    for policy in ("none", "floor:100", "full")
    for aggregator in ("ground", "orbit")
}
SETTINGS = ALTERNATIVES | {
    "none": {"planner.policy": "none"},
    "floor100": {"planner.policy": "floor:100"},
    "full": {"planner.policy": "full"},
    "clustered": {"data.plane_images": "clustered"},
}
POLL_INTERVAL_S = 2.0
"""A poll lists all processes of the machine, which can take a tenth of a second."""
REPOSITORY_DIRECTORY = Path(__file__).resolve().parents[2]


class Options(NamedTuple):
    selection_seed: int
    comparison_seed: int
    max_cpu_s: float
    is_selected_by_forecast: bool


class FleetBenchmark:
    """Writes SETTING-SEED.toml, .forecast.json, .json, .rounds.csv and .log into directory."""

    def __init__(self, scenario: Scenario, directory: Path, options: Options) -> None:
        self._scenario, self._directory, self._options = scenario, directory, options
        directory.mkdir(parents=True, exist_ok=True)

    def forecast_settings(self) -> None:
        for setting in PLANNED, *ALTERNATIVES:
            self._load_forecast_s(setting, self._options.comparison_seed)

    def run_planned(self) -> None:
        """The forecast caches the pilot, which then takes none of the run's max_cpu_s."""
        self._load_forecast_s(PLANNED, self._options.comparison_seed)
        self.load_run(PLANNED, self._options.comparison_seed)

    def compare_settings(self) -> None:
        """Run planned and the best alternative. If that misses its target, try the others."""
        self.run_planned()
        seed, ranking = self._options.comparison_seed, self._rank_alternatives()
        write_json(self._directory / "selection.json", {"ranking": ranking})
        is_planned_reached = self.load_run(PLANNED, seed)["status"] == "reached"
        for setting in ranking:
            if self.load_run(setting, seed)["status"] == "reached" or is_planned_reached:
                return

    def _rank_alternatives(self) -> list[str]:
        """A run is stopped once it is later than the best, which does not change the winner."""
        options = self._options
        seed = (
            options.comparison_seed if options.is_selected_by_forecast else options.selection_seed
        )
        times_s = {setting: self._load_forecast_s(setting, seed) for setting in ALTERNATIVES}
        if not options.is_selected_by_forecast:
            best_s = math.inf
            for setting in sorted(times_s, key=times_s.get):
                result = self.load_run(setting, seed, best_s)
                is_reached = result["status"] == "reached"
                times_s[setting] = result["mission_time_s"] if is_reached else math.inf
                best_s = min(best_s, times_s[setting])
        ranking = sorted(times_s, key=times_s.get)
        return [setting for setting in ranking if times_s[setting] < math.inf]

    def _write_scenario(self, setting: str, seed: int) -> Path:
        scenario = apply_overrides(self._scenario, SETTINGS.get(setting, {}))
        path = self._directory / f"{setting}-{seed}.toml"
        path.write_text(format_scenario(apply_seed(scenario, seed, vary_start_time=True)))
        return path

    def _load_forecast_s(self, setting: str, seed: int) -> float:
        path = self._directory / f"{setting}-{seed}.forecast.json"
        if not path.exists():
            arguments = ["benchmarks.planner.forecast", self._write_scenario(setting, seed)]
            process = self._execute_module(arguments, path.with_suffix(".log"), lambda: False)
            write_json(path, process.output | {"cpu_s": process.cpu_s})
        forecast = read_json(path)
        return forecast["mission_time_s"] if forecast.get("reaches_target") else math.inf

    def load_run(self, setting: str, seed: int, max_time_s: float = math.inf) -> dict[str, Any]:
        path = self._directory / f"{setting}-{seed}.json"
        if not path.exists():
            write_json(path, self._execute_run(self._write_scenario(setting, seed), max_time_s))
            print(self._directory.name, path.stem, read_json(path)["status"], file=sys.stderr)
        return read_json(path)

    def _execute_run(self, scenario_path: Path, max_time_s: float) -> dict[str, Any]:
        directory = scenario_path.with_suffix("")
        shutil.rmtree(directory, ignore_errors=True)
        progress: dict[str, Any] = {"mission_time_s": 0.0}

        def is_too_late() -> bool:
            progress.update(read_progress(directory))
            return progress["mission_time_s"] > max_time_s

        options = ["--output", directory, "--engine", "in-process", "--check", "--json"]
        process = self._execute_module(
            ["orbital_rebalancer", "run", scenario_path, *options],
            scenario_path.with_suffix(".log"),
            is_too_late,
        )
        result = process.output
        if process.is_stopped:
            status = "stopped" if progress["mission_time_s"] > max_time_s else "timeout"
            result = progress | {"status": status}
            if (directory / "forecast.json").exists():
                forecast = read_json(directory / "forecast.json")
                if forecast["reaches_target"]:
                    result["predicted_mission_time_s"] = forecast["mission_time_s"]
                    result["predicted_interval_s"] = forecast["interval_s"]
        elif "reached_target" in result and process.exit_status in (0, 3):
            result["status"] = "reached" if result["reached_target"] else "missed"
        else:
            result["status"] = "missed" if process.exit_status == 3 else "failed"
        if (directory / "rounds.csv").exists():
            shutil.copy(directory / "rounds.csv", scenario_path.with_suffix(".rounds.csv"))
        if result["status"] != "failed":
            shutil.rmtree(directory, ignore_errors=True)
        return {"mission_time_s": 0.0} | result | {"cpu_s": process.cpu_s}

    def _execute_module(
        self, arguments: list[Any], log_path: Path, should_stop: Callable[[], bool]
    ) -> "_Process":
        """Kill the command once should_stop(), or once it has used max_cpu_s."""
        with log_path.open("w") as log, log_path.with_suffix(".out").open("w+") as output:
            process = psutil.Popen(
                [sys.executable, "-m", *arguments],
                stdout=output,
                stderr=log,
                cwd=REPOSITORY_DIRECTORY,
                env=os.environ | SINGLE_THREAD_ENVIRONMENT,
            )
            cpu_s, is_stopped = 0.0, False
            while process.poll() is None:
                with suppress(psutil.Error):
                    tree = [process, *process.children(recursive=True)]
                    cpu_s = max(cpu_s, sum(sum(member.cpu_times()[:4]) for member in tree))
                    if is_stopped := should_stop() or cpu_s > self._options.max_cpu_s:
                        process.kill()  # Its children receive the parent-death signal.
                with suppress(psutil.TimeoutExpired, subprocess.TimeoutExpired):
                    process.wait(POLL_INTERVAL_S)
            output.seek(0)
            text = "" if is_stopped else output.read()
        log_path.with_suffix(".out").unlink()
        return _Process(json.loads(text or "{}"), process.returncode, is_stopped, round(cpu_s, 1))


class _Process(NamedTuple):
    output: dict[str, Any]
    exit_status: int
    is_stopped: bool
    cpu_s: float
