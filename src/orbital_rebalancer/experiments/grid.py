"""A resumable grid of runs, shared by compare and sweep.

A cell's directory is named by a hash of everything that defines its run, so a repeated, extended
or sharded grid finds the finished cells, and never reuses one whose inputs have changed.
"""

import shutil
import time
from collections import deque
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from xxhash import xxh3_64_hexdigest

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.base.parallel import get_core_count
from orbital_rebalancer.experiments.worker import (
    POLL_INTERVAL_S,
    TaskName,
    Worker,
    WorkerError,
    execute_task,
)
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.runs.fingerprint import compute_fingerprint
from orbital_rebalancer.runs.outputs import (
    DEFAULT_OUTPUT_ROOT,
    ERROR_FILE,
    FORMAT_VERSION,
    MANIFEST_FILE,
    RESULT_FILE,
    read_json,
    require_empty_directory,
    write_json,
)
from orbital_rebalancer.runs.resources import (
    Resources,
    measure_available_resources,
    require_resources,
)
from orbital_rebalancer.scenario.schema import Scenario

MAX_CELL_COUNT = 100_000
CORES_PER_JOB = 2
USABLE_RESOURCE_SHARE = 0.8


@dataclass(frozen=True)
class Cell:
    """One run of a grid."""

    labels: dict[str, Any]
    """The values that tell the cell apart, with "seed" among them. They lead its table row."""
    scenario: Scenario


@dataclass(frozen=True)
class CellResult:
    cell: Cell
    directory: Path
    status: str
    """reached, missed, infeasible, violated (check failed), failed (no result) or pending."""
    summary: dict[str, Any]
    violation_count: int | None = None


@dataclass(frozen=True, kw_only=True)
class GridOptions:
    """How to execute a grid. None of this changes a result."""

    output_directory: Path | None = None
    """If None: runs/KIND-HASH, which the same grid finds again."""
    job_count: int | None = None
    """Upper bound on simultaneous runs. If None: one per CORES_PER_JOB cores."""
    shard_index: int = 0
    shard_count: int = 1
    keep_runs: bool = False
    """Keep the stores, history and log of runs that pass check."""
    on_progress: Callable[[Sequence[CellResult], int | None], None] | None = None
    """Called with all results: once at the start, then with the index of each that finishes."""


def run_grid(
    kind: str, cells: Sequence[Cell], options: GridOptions
) -> tuple[Path, list[CellResult]]:
    """Run the unfinished cells of this shard. Return the directory and every cell's result."""
    if not 0 <= options.shard_index < options.shard_count:
        raise InputError(f"shard {options.shard_index}/{options.shard_count}: expected 0 <= I < N.")
    file_hashes: dict[str, str] = {}
    run_ids = [compute_fingerprint(cell.scenario, file_hashes) for cell in cells]
    directory = options.output_directory or _get_default_directory(kind, run_ids)
    _require_own_directory(directory, kind)
    results = [
        read_cell_result(cell, directory / "runs" / run_id)
        for cell, run_id in zip(cells, run_ids, strict=True)
    ]
    pending = _select_pending(results, options)
    job_count = _choose_job_count([cells[index] for index in pending], directory, options)
    directory.mkdir(parents=True, exist_ok=True)
    manifest = [{"run_id": item.directory.name, "labels": item.cell.labels} for item in results]
    write_json(
        directory / MANIFEST_FILE,
        {"format_version": FORMAT_VERSION, "kind": kind, "cells": manifest},
    )
    report_progress = options.on_progress or (lambda results, index: None)
    report_progress(results, None)
    task_name: TaskName = "run_and_keep_cell" if options.keep_runs else "run_cell"
    workers: dict[int, Worker] = {}
    try:
        while pending or workers:
            while pending and len(workers) < job_count:
                index = pending.popleft()
                workers[index] = Worker(
                    task_name, [cells[index].scenario], results[index].directory
                )
            time.sleep(POLL_INTERVAL_S)
            for index in [index for index, worker in workers.items() if not worker.is_running()]:
                with workers.pop(index) as worker:
                    results[index] = _collect_result(worker, results[index])
                report_progress(results, index)
    finally:
        for worker in workers.values():
            worker.close()
    return directory, results


def read_cell_result(cell: Cell, directory: Path) -> CellResult:
    if not (directory / RESULT_FILE).exists():
        return CellResult(cell, directory, "pending", {})
    record = read_json(directory / RESULT_FILE)
    violation_count = record["check"]["violation_count"] if "check" in record else None
    return CellResult(cell, directory, record["status"], record["summary"], violation_count)


def require_cell_count(cell_count: int) -> None:
    if not 1 <= cell_count <= MAX_CELL_COUNT:
        raise InputError(f"the grid has {cell_count} runs: expected 1 to {MAX_CELL_COUNT}.")


def _get_default_directory(kind: str, run_ids: Sequence[str]) -> Path:
    return DEFAULT_OUTPUT_ROOT / f"{kind}-{xxh3_64_hexdigest(''.join(run_ids).encode())[:8]}"


def _require_own_directory(directory: Path, kind: str) -> None:
    if not (directory / MANIFEST_FILE).exists():
        require_empty_directory(directory)
    elif (other_kind := read_json(directory / MANIFEST_FILE).get("kind")) != kind:
        raise InputError(f"output directory {directory} holds a {other_kind}, not a {kind}.")


def _select_pending(results: Sequence[CellResult], options: GridOptions) -> deque[int]:
    """Return this shard's unfinished cells, seed by seed so that they share cached tiles."""
    # Sorting by hash within a seed gives every shard a similar mix of slow and fast settings.
    indices = sorted(
        range(len(results)),
        key=lambda index: (results[index].cell.scenario.seed, results[index].directory),
    )
    shard = indices[options.shard_index :: options.shard_count]
    return deque(index for index in shard if results[index].status == "pending")


def _choose_job_count(cells: Sequence[Cell], directory: Path, options: GridOptions) -> int:
    """Validate one seed of each setting, and return how many of the largest run fit at once."""
    if not cells:
        return 1
    settings = {repr(cell.labels | {"seed": 0}): cell.scenario for cell in reversed(cells)}
    reports = execute_task("validate", list(settings.values()), directory)
    required = Resources(
        max(report["estimated_memory_bytes"] for report in reports),
        max(report["estimated_disk_bytes"] for report in reports),
    )
    available = measure_available_resources(directory)
    require_resources(required, available)
    fitting_count = USABLE_RESOURCE_SHARE * min(
        available.memory_bytes / required.memory_bytes, available.disk_bytes / required.disk_bytes
    )
    return max(1, min(options.job_count or get_core_count() // CORES_PER_JOB, int(fitting_count)))


def _collect_result(worker: Worker, result: CellResult) -> CellResult:
    try:
        worker.wait_for_result()
    except (InputError, WorkerError) as error:
        if result.directory.is_dir():
            shutil.rmtree(RunDirectory(result.directory).satellites, ignore_errors=True)
            (result.directory / ERROR_FILE).write_text(str(error), encoding="utf-8")
        reason = str(error).strip().splitlines()[-1]
        return CellResult(result.cell, result.directory, "failed", {"reason": reason})
    return read_cell_result(result.cell, result.directory)
