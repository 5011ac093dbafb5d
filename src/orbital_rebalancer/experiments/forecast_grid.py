"""A sweep that predicts each cell instead of running it. The forecasts are cached."""

import tempfile
from collections.abc import Callable, Iterable, Mapping, Sequence
from functools import partial
from pathlib import Path
from typing import Any

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.base.processes.parallel import get_core_count
from orbital_rebalancer.base.stages import enter_stage
from orbital_rebalancer.experiments.archive import RESULTS_FILE, archive_results, lock_grid
from orbital_rebalancer.experiments.grid import Cell, CellResult, GridOptions, prepare_grid
from orbital_rebalancer.experiments.grid_table import (
    Row,
    count_statuses,
    format_label_values,
    write_rows,
)
from orbital_rebalancer.experiments.preflight import Report, print_notices, require_usable_cells
from orbital_rebalancer.experiments.sweep import build_cells
from orbital_rebalancer.experiments.worker import execute_task
from orbital_rebalancer.jobs.outputs import (
    FORECAST_KIND,
    FORMAT_VERSION,
    MANIFEST_FILE,
    read_json,
    write_json,
)
from orbital_rebalancer.scenario.schema import Scenario


def forecast_sweep(
    scenario: Scenario,
    axes: Mapping[str, Any],
    seeds: str | Iterable[int] | None = None,
    vary_start_time: bool = True,
    options: GridOptions | None = None,
) -> dict[str, Any]:
    """Return the forecast of `plan` for each cell of the same run_sweep, and write the table."""
    options, cells = options or GridOptions(), build_cells(scenario, axes, seeds, vary_start_time)
    if options.shard_count != 1 or options.shard_index:
        raise InputError("a forecast cannot be split with --shard. Split the values of an axis.")
    directory, run_ids = prepare_grid(FORECAST_KIND, scenario, cells, options)
    results = [
        CellResult(cell, directory / "runs" / run_id, "pending", {})
        for cell, run_id in zip(cells, run_ids, strict=True)
    ]
    reports: dict[int, Report] = {}

    def add_report(index: int, report: Report) -> None:
        reports[index], results[index] = report, _build_result(results[index], report)
        if options.on_progress is not None:
            options.on_progress(results, index)

    with enter_stage(f"Forecasting {len(cells)} runs"):
        _forecast_cells(cells, options.job_count or get_core_count(), add_report)
    settings = [(cell.labels, cell.scenario) for cell in cells]
    require_usable_cells(settings, [True] * len(cells), reports)
    print_notices(settings, reports)
    rows = list(map(_build_row, results))
    _write_table(directory, rows)
    return {
        "directory": directory,
        "status_counts": count_statuses(rows),
        "conclusions": {},
        "warnings": [],
        "runs": rows,
    }


def _forecast_cells(
    cells: Sequence[Cell], job_count: int, add_report: Callable[[int, Report], None]
) -> None:
    """Scenarios with different import_directories may not share an interpreter."""

    def collect_reports(directory: Path, indices: Sequence[int]) -> None:
        for path in directory.glob("[0-9]*.json"):
            add_report(indices[int(path.stem)], read_json(path))
            path.unlink()

    groups: dict[object, list[int]] = {}
    for index, cell in enumerate(cells):
        groups.setdefault(cell.scenario.import_directories, []).append(index)
    for indices in groups.values():
        with tempfile.TemporaryDirectory() as name:
            collect = partial(collect_reports, Path(name), indices)
            scenarios = [cells[index].scenario for index in indices]
            execute_task("forecast", scenarios, Path(name), collect, job_count=job_count)
            collect()


def _build_result(pending: CellResult, report: Report) -> CellResult:
    if report["valid"]:
        status, summary = "predicted", report["forecast"]
    elif "reason" in report:
        status, summary = "infeasible", {"reason": report["reason"]}
    else:
        status, summary = "failed", {"reason": report.get("error") or report["shortfall"]}
    return CellResult(pending.cell, pending.directory, status, summary)


def _build_row(result: CellResult) -> Row:
    values = {"status": result.status, **result.summary, "run_id": result.directory.name}
    values |= {f"predicted_{name}": part for name, part in values.pop("time_use", {}).items()}
    return format_label_values(result.cell.labels) | values


def _write_table(directory: Path, rows: Sequence[Row]) -> None:
    """As in a sweep, an earlier table is archived if it would lose a row or an edit."""
    run_ids, path = [row["run_id"] for row in rows], directory / MANIFEST_FILE
    with lock_grid(directory):
        loses_rows = path.exists() and not set(read_json(path)["run_ids"]) <= set(run_ids)
        archive_results(directory, [RESULTS_FILE], (), loses_rows)
        write_json(
            path, {"format_version": FORMAT_VERSION, "kind": FORECAST_KIND, "run_ids": run_ids}
        )
        write_rows(directory / RESULTS_FILE, rows)
