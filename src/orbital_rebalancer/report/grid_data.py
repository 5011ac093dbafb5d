"""The runs of a comparison or sweep, which may be unfinished."""

from collections import defaultdict
from collections.abc import Iterable, Sequence
from dataclasses import replace
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

from orbital_rebalancer.base.arrays import FloatArray
from orbital_rebalancer.experiments.grid import Cell, CellResult, read_cell_result
from orbital_rebalancer.experiments.grid_table import Row, build_result_row, format_axis_value
from orbital_rebalancer.jobs.outputs import ERROR_FILE, read_json
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.results.status import is_cell_resumed
from orbital_rebalancer.scenario.schema import Scenario
from orbital_rebalancer.scenario.stored import read_stored_scenario
from orbital_rebalancer.scenario.tables import read_table

PLOTTED_STATUSES = ("reached", "missed")
"""A run that fails the check is listed and not plotted."""
UNITS = {"s": "s", "km": "km", "deg": "°", "bps": "bit/s", "w": "W", "wh": "Wh"}
"""By the last word of a scenario key."""


class GridRun(NamedTuple):
    """One cell. The curve is empty, and scenario None, unless the run is plotted."""

    labels: dict[str, Any]
    row: Row
    summary: dict[str, Any]
    times_s: FloatArray
    accuracies: FloatArray
    scenario: Scenario | None
    predicted_s: float | None
    """None if the run has no forecast that reaches the target."""
    result: CellResult

    @property
    def target_accuracy(self) -> float | None:
        if self.scenario is None or self.scenario.training.has_fixed_duration:
            return None
        return self.scenario.training.target_accuracy

    @property
    def horizon_s(self) -> float | None:
        """None unless the run has a fixed duration."""
        if self.scenario is None or not self.scenario.training.has_fixed_duration:
            return None
        return self.scenario.training.horizon_s


def read_grid_runs(directory: Path, cells: Iterable[dict[str, Any]]) -> list[GridRun]:
    """Read the manifest's cells."""
    runs = []
    for cell in cells:
        labels = {
            name: tuple(value) if isinstance(value, list) else value
            for name, value in cell["labels"].items()
        }
        result = read_cell_result(Cell(labels, Scenario()), directory / "runs" / cell["run_id"])
        if result.status == "pending" and (result.directory / ERROR_FILE).exists():
            result = replace(result, status="failed")
        if result.status in PLOTTED_STATUSES and is_cell_resumed(result.directory):
            result = CellResult(result.cell, result.directory, "pending", {})
        row = build_result_row(result)
        times_s = accuracies = np.empty(0)
        scenario = predicted_s = None
        if result.status in PLOTTED_STATUSES:
            files = RunDirectory(result.directory)
            scenario = read_stored_scenario(files.scenario)
            if files.forecast.exists() and read_json(files.forecast)["reaches_target"]:
                predicted_s = result.summary["predicted_mission_time_s"]
            if result.summary["round_count"]:
                columns = ["mission_time_s", "validation_accuracy"]
                rounds = read_table(result.directory / "rounds.csv", columns)
                times_s, accuracies = (rounds.get_numbers(column) for column in columns)
        labels = {
            name: str(row[name]) if isinstance(row[name], dict) else row[name] for name in labels
        }
        runs.append(
            GridRun(labels, row, result.summary, times_s, accuracies, scenario, predicted_s, result)
        )
    return runs


def list_axes(runs: Sequence[GridRun]) -> list[str]:
    """Return the labels, other than the seed, that take more than one value."""
    names = (name for name in runs[0].labels if name != "seed")
    return [name for name in names if len({run.labels[name] for run in runs}) > 1]


def group_runs(runs: Iterable[GridRun], axes: Sequence[str]) -> dict[str, list[GridRun]]:
    """Group runs by their values on axes. A group's key is its display name."""
    groups = defaultdict(list)
    for run in runs:
        name = " / ".join(format_axis_value(run.labels[axis]) for axis in axes)
        groups[name or "all runs"].append(run)
    return dict(groups)


def format_axis_name(key: str) -> str:
    """Return a scenario key in words: "links.max_range_km" is "Links: max range (km)"."""
    *words, suffix = key.capitalize().replace(".", ": ").split("_")
    if suffix == "bytes":
        return " ".join([*words, "size (bytes)"])
    return " ".join([*words, f"({UNITS[suffix]})" if suffix in UNITS else suffix])
