"""Scenarios as text."""

from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any

from orbital_rebalancer.report.content import format_count
from orbital_rebalancer.scenario.keys import get_values
from orbital_rebalancer.scenario.reference import format_value
from orbital_rebalancer.scenario.schema import Scenario


def list_job_properties(scenario: Scenario, summary: Mapping[str, Any]) -> list[str]:
    """Return the size, the data and the model of a run, as phrases."""
    data = scenario.data
    return [
        format_count(summary["satellite_count"], "satellite"),
        format_count(summary["tile_count"], "tile"),
        f"images {Path(data.source).name}",
        f"manifest {Path(data.manifest or data.source).name}"
        if data.has_manifest
        else f"label counts {Path(data.label_counts).name}"
        if data.label_counts
        else f"skew {data.skew}",
        f"model {scenario.training.model}",
    ]


def format_shared_settings(scenarios: Sequence[Scenario]) -> str:
    """Return the values that all scenarios share as TOML, and the other keys as comments."""
    values, lines = [get_values(scenario) for scenario in scenarios], []
    for name, value in values[0].items() if values else ():
        if any(other[name] != value for other in values):
            lines.append(f"# {name} differs between the runs")
        elif value is not None:
            lines.append(f"{name} = {format_value(value)}")
    return "\n".join(lines)
