"""Execution of one cell of a grid: run, check and record the result."""

import os
import shutil
import sys
from contextlib import nullcontext
from pathlib import Path
from typing import Any

from orbital_rebalancer.base.engines import Engine
from orbital_rebalancer.base.errors import InfeasibleError, InputError
from orbital_rebalancer.base.file_lock import lock_file
from orbital_rebalancer.base.files import sync_path
from orbital_rebalancer.experiments.archive import TABLE_NAMES, archive_results, lock_grid
from orbital_rebalancer.experiments.read_files import (
    are_files_unchanged,
    hash_environment,
    is_environment_unchanged,
    list_roots,
    record_read_files,
)
from orbital_rebalancer.jobs.fingerprint import Fingerprinter
from orbital_rebalancer.jobs.identity import read_identity
from orbital_rebalancer.jobs.output_files import write_result
from orbital_rebalancer.jobs.outputs import FORMAT_VERSION, RESULT_FILE, read_json, write_json
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.results.best_versions import BEST_VERSIONS_FILE
from orbital_rebalancer.results.objective import has_only_initial_model, is_successful
from orbital_rebalancer.results.status import get_cell_lock_path, is_cell_resumed
from orbital_rebalancer.scenario.loader import format_scenario
from orbital_rebalancer.scenario.schema import Scenario

KEPT_SUFFIXES = (".csv", ".json", ".toml", ".safetensors")
EDITABLE_FILES = ("rounds.csv", "transfers.csv", BEST_VERSIONS_FILE, "model.safetensors")


class DisturbedRunError(RuntimeError):
    """A fault of the machine has changed or stopped the run, so it must be repeated."""


def read_cell_record(directory: Path) -> dict[str, Any] | None:
    """Return the content of result.json, or None for a cell without a result."""
    return read_json(directory / RESULT_FILE) if (directory / RESULT_FILE).exists() else None


def is_cell_outdated(scenario: Scenario, directory: Path) -> bool:
    """Whether directory has a run that was resumed, or whose files or variables have changed."""
    record = read_cell_record(directory) or {}
    return is_cell_resumed(directory) or not (
        is_environment_unchanged(record.get("environment", {}))
        and are_files_unchanged(record.get("read_files", {}), record.get("roots", ()), scenario)
    )


def is_cell_current(scenario: Scenario, directory: Path, keep_run: bool) -> bool:
    """Whether directory has a valid result of a run, and if keep_run the whole run behind it.

    An infeasible cell has no run, and is validated again by every command.
    """
    if "check" not in (record := read_cell_record(directory) or {}):
        return False
    if keep_run and (record.get("is_pruned") or not RunDirectory(directory).commit_log.exists()):
        return False
    return not is_cell_outdated(scenario, directory)


def forget_infeasible_cell(directory: Path) -> None:
    if (read_cell_record(directory) or {}).get("status") == "infeasible":
        (directory / RESULT_FILE).unlink(missing_ok=True)


def write_infeasible_cell(directory: Path, reason: str) -> None:
    """Record a cell whose settings allow no run."""
    summary = {"reached_target": False, "outcome": "infeasible", "reason": reason}
    directory.mkdir(parents=True, exist_ok=True)
    write_json(
        directory / RESULT_FILE,
        {"format_version": FORMAT_VERSION, "status": "infeasible", "summary": summary},
    )


def execute_cell(
    scenario: Scenario, directory: Path, keep_run: bool, engine: Engine | None = None
) -> None:
    """Run the cell unless it is current. A pruned result stays until the whole run exists."""
    # The run's processes inherit the lock, so it also outlasts those of a killed attempt.
    with lock_file(get_cell_lock_path(directory)):
        if is_cell_current(scenario, directory, keep_run):
            return
        lock_path = RunDirectory(directory).lock  # A running `resume` holds it.
        run_lock = lock_file(lock_path) if lock_path.exists() else nullcontext()
        with run_lock, lock_grid(directory.parents[1]):
            if is_cell_outdated(scenario, directory) or _has_unrecorded_work(scenario, directory):
                archive_results(directory.parents[1], (), [directory])
        previous_record = read_cell_record(directory) or {}
        is_repeat = bool(previous_record)
        attempt_directory = directory.with_name(f".{directory.name}") if is_repeat else directory
        if attempt_directory.exists():
            shutil.rmtree(attempt_directory)
        attempt_directory.mkdir()
        record = _run_and_check(scenario, attempt_directory, engine)
        if Fingerprinter().compute_fingerprint(scenario) != directory.name:
            raise InputError("an input file or the code changed while the grid ran.")
        if not keep_run and record["check"]["verdict"] == "passed":
            _prune_run(attempt_directory)
            record["is_pruned"] = True
        write_json(attempt_directory / RESULT_FILE, record)
        if "check" in previous_record and _get_outcome(previous_record) != _get_outcome(record):
            with lock_grid(directory.parents[1]):
                archive_results(directory.parents[1], TABLE_NAMES, [directory])
                attempt_directory.rename(directory)
            sync_path(directory.parent)
        elif is_repeat:
            # The log marks a kept run, so it moves last.
            log_path = RunDirectory(attempt_directory).commit_log
            for path in sorted(attempt_directory.iterdir(), key=log_path.__eq__):
                shutil.rmtree(target := directory / path.name, ignore_errors=True)
                if path.name in EDITABLE_FILES:
                    with write_result(target) as temporary_path:
                        path.replace(temporary_path)
                else:
                    path.replace(target)
            attempt_directory.rmdir()
            sync_path(directory)


def _get_outcome(record: dict[str, Any]) -> list[object]:
    """Return values that differ if a run does not repeat, as with another BLAS kernel."""
    return [record["summary"].get(key) for key in ("model_sha256", "mission_time_s", "energy_wh")]


def _has_unrecorded_work(scenario: Scenario, directory: Path) -> bool:
    """Whether a run without result.json has finished, or has other settings from `resume --set`.

    A commit log beside a pruned result was copied from another attempt.
    """
    run = RunDirectory(directory)
    if (record := read_cell_record(directory)) is not None:
        return bool(record.get("is_pruned")) and run.commit_log.exists()
    if not run.scenario.exists():
        return False
    return run.summary.exists() or run.scenario.read_bytes() != format_scenario(scenario).encode()


def _run_and_check(scenario: Scenario, directory: Path, engine: Engine | None) -> dict[str, Any]:
    """The imports are local because only a worker needs the cluster and the checker."""
    from orbital_rebalancer.jobs.inputs import load_inputs
    from orbital_rebalancer.results.check import build_check_report
    from orbital_rebalancer.runs.run import choose_engine, run_scenario

    variables, roots = dict(os.environ), list_roots(scenario)  # The run may change them.
    import_path = list(sys.path)
    try:
        with record_read_files(scenario, directory, directory.parents[1]) as read_files:
            inputs = load_inputs(scenario)
            summary = run_scenario(inputs, directory, engine=engine or choose_engine(inputs))
    except InfeasibleError as error:  # An infeasible job has a summary, so the cluster stalled.
        raise DisturbedRunError(str(error)) from error
    finally:
        sys.path[:] = import_path  # The fingerprint covers no directory that user code adds.
    check = build_check_report(directory)
    status = (
        "reached" if is_successful(summary) and not has_only_initial_model(summary) else "missed"
    )
    if check["violations"]:
        status = "violated"
    elif fault_count := summary["unscheduled_fault_count"]:
        RunDirectory(directory).summary.unlink()  # The next attempt would archive a finished run.
        raise DisturbedRunError(f"the run had unscheduled_fault_count = {fault_count}")
    return {
        "format_version": FORMAT_VERSION,
        "status": status,
        "summary": summary,
        "check": check,
        "run_name": read_identity(RunDirectory(directory)).options.run_name,
        "read_files": read_files,
        "roots": roots,
        "environment": hash_environment(scenario, read_files, variables),
    }


def _prune_run(directory: Path) -> None:
    """Delete the stores, the history and the commit log."""
    for path in directory.iterdir():
        if path.is_dir():
            shutil.rmtree(path)
        elif path.suffix not in KEPT_SUFFIXES:
            path.unlink()
