"""The planner's measures, from the result files of each fleet."""

import math
import statistics
from pathlib import Path
from typing import Any, NamedTuple

from benchmarks.planner.execution import ALTERNATIVES, PLANNED
from benchmarks.planner.fleets import Fleet, describe_fleet
from orbital_rebalancer.experiments.statistics import compute_geometric_mean
from orbital_rebalancer.jobs.outputs import read_json

Result = dict[str, Any]


class Comparison(NamedTuple):
    """The runs of one fleet on the comparison seed."""

    fleet: Fleet
    planned: Result
    alternative_name: str
    alternative: Result
    """The selected one. Empty if none reached the target on the selection seed."""
    is_reached_by_alternative: bool


def read_comparison(fleet: Fleet, directory: Path, seed: int) -> Comparison:
    results = {
        name: read_optional(directory / f"{name}-{seed}.json") for name in (PLANNED, *ALTERNATIVES)
    }
    name = next(iter(read_optional(directory / "selection.json").get("ranking", ())), "")
    is_reached = any(_is_reached(results[name]) for name in ALTERNATIVES)
    return Comparison(fleet, results[PLANNED], name, results.get(name, {}), is_reached)


def format_comparisons(comparisons: list[Comparison]) -> str:
    """Return a Markdown table of the fleets, and the measures. > marks a lower bound."""
    comparisons = [comparison for comparison in comparisons if comparison.planned]
    lines = [
        "| Fleet | Description | `planned` (s) | Forecast (s) | Moved tiles | Best alternative "
        "| Its time (s) | Time ratio | Energy ratio |",
        "|---" * 9 + "|",
    ]
    for fleet, planned, name, alternative, _ in comparisons:
        is_pair = _is_reached(planned) and _is_reached(alternative)
        ratios = [
            f"{planned[key] / alternative[key]:.2f}" if is_pair else ""
            for key in ("mission_time_s", "energy_wh")
        ]
        forecast_s = planned.get("predicted_mission_time_s")
        cells = (
            fleet.index,
            describe_fleet(fleet),
            format_time(planned),
            f"{forecast_s:,.0f}" if forecast_s else "misses",
            f"{planned.get('moved_tile_count', 0):,}",
            name,
            format_time(alternative),
            *ratios,
        )
        lines.append(f"| {' | '.join(map(str, cells))} |")
    return "\n".join([*lines, "", *_list_ratios(comparisons), *_list_forecast_errors(comparisons)])


def format_forecasts(directories: dict[int, Path], seed: int) -> str:
    """Return a Markdown table of each fleet's forecasts, in seconds."""
    names, ratios = [PLANNED, *ALTERNATIVES], []
    lines = [f"| Fleet | {' | '.join(names)} | Ratio | CPU time (s) |", "|---" * 10 + "|"]
    for index, directory in directories.items():
        forecasts = [read_optional(directory / f"{name}-{seed}.forecast.json") for name in names]
        times_s = [
            forecast["mission_time_s"] if forecast.get("reaches_target") else math.inf
            for forecast in forecasts
        ]
        ratios.append(times_s[0] / min(times_s[1:]))
        cells = " | ".join(f"{time_s:,.0f}" for time_s in times_s)
        lines.append(f"| {index} | {cells} | {ratios[-1]:.2f} | {forecasts[0].get('cpu_s')} |")
    finite_ratios = [ratio for ratio in ratios if 0 < ratio < math.inf]
    return "\n".join([*lines, "", f"- Forecast time ratio: {_format_mean(finite_ratios)}"])


def _list_ratios(comparisons: list[Comparison]) -> list[str]:
    missed = [
        comparison.fleet.index
        for comparison in comparisons
        if comparison.is_reached_by_alternative and not _is_reached(comparison.planned)
    ]
    pairs = [
        (comparison.planned, comparison.alternative)
        for comparison in comparisons
        if _is_reached(comparison.planned) and _is_reached(comparison.alternative)
    ]
    lines = [f"- Fleets in which only an alternative reaches the target: {missed or 'none'}"]
    for label, key in ("Time", "mission_time_s"), ("Energy", "energy_wh"):
        ratios = [planned[key] / alternative[key] for planned, alternative in pairs]
        lines.append(f"- {label} of `planned` over the best alternative: {_format_mean(ratios)}")
    return lines


def _list_forecast_errors(comparisons: list[Comparison]) -> list[str]:
    """A wrong verdict on reaching the target counts as an infinite error outside the interval.

    A run that was cut off counts so only if it had already outlasted its interval.
    """
    errors, covered_count = [], 0
    for run in (comparison.planned for comparison in comparisons):
        forecast_s = run.get("predicted_mission_time_s")
        low_s, high_s = run["predicted_interval_s"] if forecast_s else (math.inf, math.inf)
        if _is_reached(run):
            errors.append(abs((forecast_s or math.inf) / run["mission_time_s"] - 1))
            covered_count += low_s <= run["mission_time_s"] <= high_s
        elif forecast_s and (run["status"] == "missed" or run["mission_time_s"] > high_s):
            errors.append(math.inf)
    if not errors:
        return []
    return [
        f"- Forecasts of `planned`: median error {statistics.median(errors):.1%}; "
        f"{covered_count} of {len(errors)} runs within the 90% interval"
    ]


def read_optional(path: Path) -> Result:
    return read_json(path) if path.exists() else {}


def _is_reached(result: Result) -> bool:
    return result.get("status") == "reached"


def format_time(result: Result) -> str:
    if not result:
        return ""
    time = f"{result['mission_time_s']:,.0f}"
    return time if _is_reached(result) else f">{time} ({result['status']})"


def _format_mean(ratios: list[float]) -> str:
    if not ratios:
        return "no fleet"
    mean = compute_geometric_mean(ratios)
    interval = f" (95% interval {mean.low:.2f} to {mean.high:.2f})" if mean.low else ""
    return (
        f"geometric mean {mean.value:.2f}{interval}, worst {max(ratios):.2f}, {len(ratios)} fleets"
    )
