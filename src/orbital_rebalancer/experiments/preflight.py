"""Validates a grid's settings before any run, and chooses how many run at once."""

from collections.abc import Sequence
from pathlib import Path
from typing import Any

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.experiments.worker import execute_task
from orbital_rebalancer.runs.resources import measure_available_resources
from orbital_rebalancer.scenario.schema import Scenario

USABLE_RESOURCE_SHARE = 0.8
Labels = dict[str, Any]


def format_labels(labels: Labels) -> str:
    return " ".join(f"{name}={value}" for name, value in labels.items())


def _format_setting(labels: Labels) -> str:
    return format_labels({name: value for name, value in labels.items() if name != "seed"})


def _format_text_labels(labels: Labels) -> str:
    return format_labels({name: value for name, value in labels.items() if isinstance(value, str)})


def validate_cells(
    cells: Sequence[tuple[Labels, Scenario]], directory: Path
) -> tuple[list[str | None], int]:
    """Validate one seed of each setting. Return why each cell is infeasible, or None, and how
    many of the largest run fit on this machine.

    A cell with an InputError is infeasible if other numbers alone make it valid. Otherwise it
    names a bad file, module or policy, and this raises InputError, as it does if no cell is valid.
    """
    settings = {_format_setting(labels): scenario for labels, scenario in reversed(cells)}
    results = execute_task("validate", list(settings.values()), directory)
    reports_by_setting = dict(zip(settings, results, strict=True))
    reports = [(labels, reports_by_setting[_format_setting(labels)]) for labels, _ in cells]
    valid_texts = {_format_text_labels(labels) for labels, report in reports if report["valid"]}
    for labels, report in reports:
        is_refused = not valid_texts or (
            report.get("is_input_error") and _format_text_labels(labels) not in valid_texts
        )
        if reason := report.get("reason") if is_refused else report.get("shortfall"):
            raise InputError(f"{format_labels(labels)}: {reason}")
    available = measure_available_resources(directory)
    fitting_counts = [
        getattr(available, name) / report[f"estimated_{name}"]
        for name in ("memory_bytes", "disk_bytes")
        for report in results
        if report["valid"]
    ]
    reasons = [report.get("reason") for _, report in reports]
    return reasons, int(USABLE_RESOURCE_SHARE * min(fitting_counts, default=1))
