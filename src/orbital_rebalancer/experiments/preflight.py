"""Validates a grid's settings before any run, and chooses how many run at once."""

import itertools
import sys
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from orbital_rebalancer.base.engines import Engine
from orbital_rebalancer.base.errors import InputError, ResourceError
from orbital_rebalancer.base.processes.parallel import get_core_count
from orbital_rebalancer.base.processes.system_limits import list_process_limits
from orbital_rebalancer.experiments.worker import execute_task
from orbital_rebalancer.jobs.preview.resources import Resources, measure_available_resources
from orbital_rebalancer.runtime.processes.process_limits import count_processes
from orbital_rebalancer.scenario.schema import Scenario

USABLE_RESOURCE_SHARE = 0.8
CORES_PER_RUN: dict[Engine, int] = {"processes": 2, "in-process": 1}
Labels = dict[str, Any]
Report = dict[str, Any]


def format_labels(labels: Labels) -> str:
    return " ".join(f"{name}={value}" for name, value in labels.items())


def _format_setting(labels: Labels) -> str:
    return format_labels({name: value for name, value in labels.items() if name != "seed"})


def _format_text_labels(labels: Labels) -> str:
    return format_labels({name: value for name, value in labels.items() if isinstance(value, str)})


def _validate_scenarios(
    scenarios: Sequence[Scenario], directory: Path, engine: Engine | None
) -> list[Report]:
    """Scenarios with different import_directories may not share an interpreter."""
    reports: dict[int, Report] = {}
    for directories in {scenario.import_directories for scenario in scenarios}:
        group = {
            index: scenario
            for index, scenario in enumerate(scenarios)
            if scenario.import_directories == directories
        }
        results = execute_task("validate", list(group.values()), directory, engine=engine)
        reports.update(zip(group, results, strict=True))
    return [reports[index] for index in range(len(scenarios))]


def find_infeasibility(
    scenario: Scenario, directory: Path, error: Exception, engine: Engine | None = None
) -> str | None:
    """Return the reason if a run ended with error because its own seed is infeasible.

    Raise ResourceError if the machine refused the run, and still lacks the resources for it.
    """
    if not isinstance(error, InputError):
        return None
    [report] = _validate_scenarios([scenario], directory, engine)
    if isinstance(error, ResourceError) and (shortfall := report.get("shortfall")):
        raise ResourceError(shortfall) from error
    return str(error) if report.get("reason") == str(error) else None


def print_notices(cells: Sequence[tuple[Labels, Scenario]], reports: dict[int, Report]) -> None:
    """Print each distinct notice once, with its settings unless all valid settings have it."""
    valid_settings, settings_by_notice = set(), dict[str, dict[str, None]]()
    for index, report in sorted(reports.items()):
        if report["valid"]:
            valid_settings.add(setting := _format_setting(cells[index][0]))
            for notice in report["notices"]:
                settings_by_notice.setdefault(notice, {})[setting] = None
    for notice, settings in settings_by_notice.items():
        scope = "" if settings.keys() == valid_settings else f" ({'; '.join(settings)})"
        print(f"Notice{scope}: {notice}", file=sys.stderr, flush=True)


def require_usable_cells(
    cells: Sequence[tuple[Labels, Scenario]],
    are_pending: Sequence[bool],
    reports: dict[int, Report],
) -> None:
    """Raise InputError if one of reports, which are by cell index, must stop the whole grid.

    A cell with an InputError is infeasible if other numbers alone make it valid. Otherwise it
    names a bad file, module or policy, and this raises InputError, as it does if no cell is valid.
    """
    valid_texts = {
        _format_text_labels(labels)
        for index, (labels, _) in enumerate(cells)
        if not are_pending[index] or reports.get(index, {}).get("valid")
    }
    for index, report in sorted(reports.items()):
        labels = cells[index][0]
        is_refused = not valid_texts or (
            report.get("is_input_error") and _format_text_labels(labels) not in valid_texts
        )
        if reason := report.get("shortfall") or (is_refused and report.get("reason")):
            raise InputError(f"{format_labels(labels)}: {reason}")


def validate_cells(
    cells: Sequence[tuple[Labels, Scenario]],
    are_pending: Sequence[bool],
    directory: Path,
    engine: Engine | None,
    job_count: int | None,
) -> tuple[list[str | None], int]:
    """Validate one pending seed of each setting, or all if that one is invalid. Return why each
    cell is infeasible, or None, and how many runs may execute at once.

    That is at most job_count, which by default gives each run the cores that its engine needs.
    """
    settings: dict[str, list[int]] = {}
    for index in itertools.compress(range(len(cells)), are_pending):
        settings.setdefault(_format_setting(cells[index][0]), []).append(index)

    def validate_indices(indices: Sequence[int]) -> dict[int, Report]:
        scenarios = [cells[index][1] for index in indices]
        return dict(zip(indices, _validate_scenarios(scenarios, directory, engine), strict=True))

    reports = validate_indices([first for first, *_ in settings.values()])
    reports |= validate_indices(
        [
            index
            for first, *rest in settings.values()
            if "reason" in reports[first]
            for index in rest
        ]
    )
    require_usable_cells(cells, are_pending, reports)
    print_notices(cells, reports)
    available, process_limits = measure_available_resources(directory), list_process_limits()
    fitting_counts = []
    for report in (report for report in reports.values() if report["valid"]):
        required = Resources(report["estimated_memory_bytes"], report["estimated_disk_bytes"])
        process_count = count_processes(report["satellite_count"], report["engine"])
        fitting_counts.append(available.compute_fitting_count(required))
        fitting_counts += [limit.available_count / process_count for limit in process_limits]
    reasons = [reports.get(index, {}).get("reason") for index in range(len(cells))]
    engines = [report["engine"] for report in reports.values() if report["valid"]]
    job_count = job_count or get_core_count() // max(
        map(CORES_PER_RUN.__getitem__, engines), default=1
    )
    fitting_count = int(USABLE_RESOURCE_SHARE * min(fitting_counts, default=1))
    return reasons, max(1, min(job_count, fitting_count))
