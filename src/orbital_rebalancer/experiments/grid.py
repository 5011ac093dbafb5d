"""A resumable grid of runs, shared by compare and sweep.

A cell's directory is named by a hash of everything that defines its run, so a repeated, extended
or sharded grid finds the finished cells, and never reuses one whose inputs have changed.
"""

import os
import re
import shutil
import sys
import time
from collections import Counter, deque
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, nullcontext
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any

from xxhash import xxh3_64_hexdigest

from orbital_rebalancer.base.engines import Engine, require_supported_log
from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.base.file_lock import is_locked
from orbital_rebalancer.base.stages import enter_stage
from orbital_rebalancer.experiments.archive import archive_results, get_grid_lock_path, lock_grid
from orbital_rebalancer.experiments.cells import (
    DisturbedRunError,
    forget_infeasible_cell,
    is_cell_current,
    is_cell_outdated,
    read_cell_record,
    write_infeasible_cell,
)
from orbital_rebalancer.experiments.preflight import find_infeasibility, validate_cells
from orbital_rebalancer.experiments.worker import (
    POLL_INTERVAL_S,
    TaskName,
    Worker,
    WorkerError,
)
from orbital_rebalancer.jobs.fingerprint import Fingerprinter
from orbital_rebalancer.jobs.outputs import (
    DEFAULT_OUTPUT_ROOT,
    ERROR_FILE,
    FORMAT_VERSION,
    MANIFEST_FILE,
    RESULT_FILE,
    read_json,
    require_empty_directory,
    require_writable_directory,
    write_json,
)
from orbital_rebalancer.jobs.unused_keys import require_used_keys
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.results.status import is_cell_resumed, register_grid_command
from orbital_rebalancer.scenario.keys import get_values
from orbital_rebalancer.scenario.schema import Scenario

_SEED_OFFSET_KEYS = ("constellation.start_time", "constellation.phase_deg")
"""A seed adds to the scenario's value."""
MAX_CELL_COUNT = 100_000
MAX_ATTEMPT_COUNT = 3
"""Attempts at a run without an unscheduled fault."""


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
    """reached, missed, infeasible, violated (check failed), failed (no result) or pending.

    A cell of a forecast is predicted instead of reached or missed.
    """
    summary: dict[str, Any]
    violation_count: int | None = None
    verdict: str | None = None


@dataclass(frozen=True, kw_only=True)
class GridOptions:
    """How to execute a grid. None of this changes a result."""

    output_directory: Path | None = None
    """If None: runs/KIND-HASH, which the same grid finds again."""
    job_count: int | None = None
    """Upper bound on simultaneous runs. If None: as many as have their CORES_PER_RUN."""
    shard_index: int = 0
    shard_count: int = 1
    keep_runs: bool = False
    """Keep the stores, history and log of runs that pass check."""
    engine: Engine | None = None
    """If None: the result of choose_engine for each run."""
    overridden_keys: tuple[str, ...] = ()
    """Like the keys that the grid varies, each must have an effect on at least one run."""
    on_progress: Callable[[Sequence[CellResult], int | None], None] | None = None
    """Called with all results: once at the start, then with the index of each that finishes."""


@contextmanager
def run_grid(
    kind: str,
    scenario: Scenario,
    cells: Sequence[Cell],
    options: GridOptions,
    table_names: Sequence[str],
) -> Iterator[tuple[Path, list[CellResult]]]:
    """Run the unfinished cells of this shard. Yield the directory and every cell's result.

    The grid's state is running until the block, which writes the tables, has ended.
    """
    if not 0 <= options.shard_index < options.shard_count:
        raise InputError(f"shard {options.shard_index}/{options.shard_count}: expected 0 <= I < N.")
    if options.engine is not None:
        for cell in cells:
            require_supported_log(options.engine, cell.scenario.cluster.etcd_endpoints)
    directory, run_ids = prepare_grid(kind, scenario, cells, options)
    results = [
        read_cell_result(cell, path)
        if is_cell_current(cell.scenario, path := directory / "runs" / run_id, options.keep_runs)
        else CellResult(cell, path, "pending", {})
        for cell, run_id in zip(cells, run_ids, strict=True)
    ]
    has_manifest = (directory / MANIFEST_FILE).exists()  # A refused new grid leaves no file.
    with register_grid_command(directory) if has_manifest else nullcontext():
        job_count = _validate_pending(results, directory, options)
        with nullcontext() if has_manifest else register_grid_command(directory):
            _record_cells(kind, directory, results, table_names)
            _execute_pending(results, job_count, options)
            _require_unresumed_cells(results)
            yield directory, results


def _record_cells(
    kind: str, directory: Path, results: list[CellResult], table_names: Sequence[str]
) -> None:
    """Archive the outdated runs, and write the manifest and the infeasible cells."""
    with lock_grid(directory):
        outdated_runs = [
            result.directory
            for result in results
            if result.status in ("pending", "infeasible")
            and is_cell_outdated(result.cell.scenario, result.directory)
        ]
        for path in outdated_runs:
            if is_locked(RunDirectory(path).lock):
                raise InputError(f"{path} must be repeated, but is in use by `resume` or `check`.")
        write_manifest(kind, directory, results, table_names, list(dict.fromkeys(outdated_runs)))
        for index, result in enumerate(results):
            if result.status == "infeasible":
                results[index] = _record_infeasible(result, result.summary["reason"])
            elif result.status == "pending":
                forget_infeasible_cell(result.directory)


def _require_unresumed_cells(results: Sequence[CellResult]) -> None:
    for result in results:
        if result.status != "pending" and is_cell_resumed(result.directory):
            raise InputError(
                f"{result.directory} was resumed while its grid was running. Repeat the command "
                "to archive that run and run its cell again."
            )


def prepare_grid(
    kind: str, scenario: Scenario, cells: Sequence[Cell], options: GridOptions
) -> tuple[Path, list[str]]:
    """Validate the keys and the output directory. Return that directory and each cell's run id."""
    with enter_stage("Hashing the inputs"):
        run_ids = list(map(Fingerprinter().compute_fingerprint, (cell.scenario for cell in cells)))
    keys = [*options.overridden_keys, *cells[0].labels]
    require_used_keys(keys, (cell.scenario for cell in cells))
    _require_applied_overrides(options.overridden_keys, scenario, cells)
    directory = options.output_directory or _get_default_directory(kind, run_ids)
    try:
        _require_own_directory(directory, kind)
    except InputError:
        if not os.access(get_grid_lock_path(directory), os.W_OK):
            raise
        with lock_grid(directory):  # Another shard may have been writing the first manifest.
            _require_own_directory(directory, kind)
    return directory, run_ids


def write_manifest(
    kind: str,
    directory: Path,
    results: Sequence[CellResult],
    table_names: Sequence[str],
    outdated_runs: Sequence[Path] = (),
) -> None:
    """Archive the tables if those of results would lose a row or an edit, and list the cells.

    Hold lock_grid. Call this again before writing the tables: another command may have run since.
    """
    run_ids = {result.directory.name for result in results}
    archive_results(directory, table_names, outdated_runs, not _read_run_ids(directory) <= run_ids)
    cells = [{"run_id": result.directory.name, "labels": result.cell.labels} for result in results]
    manifest = {"format_version": FORMAT_VERSION, "kind": kind, "cells": cells}
    write_json(directory / MANIFEST_FILE, manifest)


def _require_applied_overrides(
    names: Sequence[str], scenario: Scenario, cells: Sequence[Cell]
) -> None:
    """Raise InputError if no cell has the value that scenario has for one of the keys in names."""
    for name, value in get_values(scenario).items():
        if name in _SEED_OFFSET_KEYS and name not in cells[0].labels:
            continue
        if name in names and all(get_values(cell.scenario)[name] != value for cell in cells):
            raise InputError(f"{name} has no effect, because the grid replaces it in every run.")


def _execute_pending(results: list[CellResult], job_count: int, options: GridOptions) -> None:
    report_progress = options.on_progress or (lambda results, index: None)
    report_progress(results, None)
    task_name: TaskName = "run_and_keep_cell" if options.keep_runs else "run_cell"
    pending = _select_pending(results, options)
    workers: dict[int, Worker] = {}
    attempt_counts: Counter[int] = Counter()
    try:
        while pending or workers:
            while pending and len(workers) < job_count:
                index = pending.popleft()
                attempt_counts[index] += 1
                scenario, directory = results[index].cell.scenario, results[index].directory
                workers[index] = Worker(task_name, [scenario], directory, engine=options.engine)
            with enter_stage(f"Runs in progress: {len(workers)}, waiting: {len(pending)}"):
                while all(worker.is_running() for worker in workers.values()):
                    time.sleep(POLL_INTERVAL_S)
            for index in [index for index, worker in workers.items() if not worker.is_running()]:
                with workers.pop(index) as worker:
                    may_repeat = attempt_counts[index] < MAX_ATTEMPT_COUNT
                    results[index] = _collect_result(
                        worker, results[index], may_repeat, options.engine
                    )
                if results[index].status == "pending":
                    pending.append(index)
                report_progress(results, index)
    finally:
        for worker in workers.values():
            worker.close()


def read_cell_result(cell: Cell, directory: Path) -> CellResult:
    if (record := read_cell_record(directory)) is None:
        return CellResult(cell, directory, "pending", {})
    check_values = map(record.get("check", {}).get, ("violation_count", "verdict"))
    return CellResult(cell, directory, record["status"], record["summary"], *check_values)


def require_cell_count(cell_count: int) -> None:
    if not 1 <= cell_count <= MAX_CELL_COUNT:
        raise InputError(f"the grid has {cell_count} runs: expected 1 to {MAX_CELL_COUNT}.")


def _get_default_directory(kind: str, run_ids: Sequence[str]) -> Path:
    return DEFAULT_OUTPUT_ROOT / f"{kind}-{xxh3_64_hexdigest(''.join(run_ids).encode())[:8]}"


def _require_own_directory(directory: Path, kind: str) -> None:
    if not (directory / MANIFEST_FILE).exists():
        if not _has_only_runs(directory):
            require_empty_directory(directory)
    elif (other_kind := read_json(directory / MANIFEST_FILE).get("kind")) != kind:
        raise InputError(f"output directory {directory} holds a {other_kind}, not a {kind}.")
    require_writable_directory(directory)


def _has_only_runs(directory: Path) -> bool:
    """Whether directory holds nothing but the runs/ directories of shards."""
    return list(directory.glob("*")) == [directory / "runs"] and all(
        re.fullmatch(r"\.locks|\.?[0-9a-f]{16}", path.name) for path in directory.glob("runs/*")
    )


def _read_run_ids(directory: Path) -> set[str]:
    path = directory / MANIFEST_FILE
    return {cell["run_id"] for cell in read_json(path)["cells"]} if path.exists() else set()


def _record_infeasible(result: CellResult, reason: str) -> CellResult:
    write_infeasible_cell(result.directory, reason)
    return read_cell_result(result.cell, result.directory)


def _select_pending(results: Sequence[CellResult], options: GridOptions) -> deque[int]:
    """Return this shard's unfinished cells, seed by seed."""
    # Sorting by hash within a seed gives every shard a similar mix of slow and fast settings.
    indices = sorted(
        range(len(results)),
        key=lambda index: (results[index].cell.scenario.seed, results[index].directory),
    )
    shard = indices[options.shard_index :: options.shard_count]
    return deque(index for index in shard if results[index].status == "pending")


@enter_stage("Validating the settings")
def _validate_pending(results: list[CellResult], directory: Path, options: GridOptions) -> int:
    """Give the infeasible cells their results, and return the number of simultaneous runs."""
    if all(result.status != "pending" for result in results):
        return 1
    cells = [(result.cell.labels, result.cell.scenario) for result in results]
    are_pending = [result.status == "pending" for result in results]
    reasons, job_count = validate_cells(
        cells, are_pending, directory, options.engine, options.job_count
    )
    for index, (result, reason) in enumerate(zip(results, reasons, strict=True)):
        if reason is not None:
            results[index] = replace(result, status="infeasible", summary={"reason": reason})
    return job_count


def _collect_result(
    worker: Worker, result: CellResult, may_repeat: bool, engine: Engine | None
) -> CellResult:
    try:
        worker.wait_for_result()
    except (InputError, WorkerError, DisturbedRunError) as error:
        reason = str(error).strip().splitlines()[-1]
        if may_repeat and (isinstance(error, DisturbedRunError) or worker.was_killed()):
            return replace(result, summary={"reason": f"to be repeated: {reason}"})
        is_new = not (result.directory / RESULT_FILE).exists()
        if is_new and (
            cause := find_infeasibility(result.cell.scenario, result.directory, error, engine)
        ):
            return _record_infeasible(result, cause)
        if result.directory.is_dir() and is_new:
            shutil.rmtree(RunDirectory(result.directory).satellites, ignore_errors=True)
            (result.directory / ERROR_FILE).write_bytes(os.fsencode(str(error)))
        return CellResult(result.cell, result.directory, "failed", {"reason": reason})
    sys.stderr.write(worker.read_log())
    return read_cell_result(result.cell, result.directory)
