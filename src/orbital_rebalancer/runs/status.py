"""The state of a live, stopped or finished run or grid, read from its directory."""

from collections import Counter
from pathlib import Path
from typing import Any

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.base.file_lock import is_locked
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.runs.outputs import ERROR_FILE, MANIFEST_FILE, RESULT_FILE, read_json


def require_run_directory(directory: Path) -> RunDirectory:
    run_directory = RunDirectory(directory)
    if (directory / MANIFEST_FILE).is_file():
        raise InputError(
            f"{directory} holds a sweep or comparison, not one run. Its runs are in "
            f"{directory / 'runs'}; repeat its command to continue it."
        )
    if not run_directory.scenario.is_file():
        if run_directory.lock.exists():
            raise InputError(f"{directory}: the run had not started yet. Repeat its command.")
        raise InputError(f"{directory} is not a run directory: {run_directory.scenario} is absent.")
    return run_directory


def read_status(directory: Path) -> dict[str, Any]:
    """Return "state" (running, stopped or finished) with the progress, summary or run counts."""
    if (directory / MANIFEST_FILE).is_file():
        return _read_grid_status(directory)
    run_directory = require_run_directory(directory)
    is_running = is_locked(run_directory.lock)  # First: the run may finish meanwhile.
    if run_directory.summary.exists():
        return {"kind": "run", "state": "finished", **read_json(run_directory.summary)}
    return {
        "kind": "run",
        "state": "running" if is_running else "stopped",
        **read_progress(directory),
    }


def read_progress(directory: Path) -> dict[str, Any]:
    """Return the run's latest progress, or {} before its first commit."""
    path = RunDirectory(directory).progress
    return read_json(path) if path.exists() else {}


def _read_grid_status(directory: Path) -> dict[str, Any]:
    manifest = read_json(directory / MANIFEST_FILE)
    counts = Counter(
        _read_cell_status(directory / "runs" / cell["run_id"]) for cell in manifest["cells"]
    )
    is_finished = not counts.keys() & {"pending", "failed"}
    return {
        "kind": manifest["kind"],
        "state": "running" if "running" in counts else "finished" if is_finished else "stopped",
        "run_count": counts.total(),
        "status_counts": dict(counts),
    }


def _read_cell_status(directory: Path) -> str:
    if (directory / RESULT_FILE).exists():
        return str(read_json(directory / RESULT_FILE)["status"])
    if is_locked(get_cell_lock_path(directory)):
        return "running"
    return "failed" if (directory / ERROR_FILE).exists() else "pending"


def get_cell_lock_path(directory: Path) -> Path:
    return directory.parent / ".locks" / directory.name
