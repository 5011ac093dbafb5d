"""The state of a live, stopped or finished run or grid, read from its directory."""

import contextlib
import uuid
from collections import Counter
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import psutil

from orbital_rebalancer.base.containment import require_contained_files
from orbital_rebalancer.base.errors import InputError, ViolationError
from orbital_rebalancer.base.file_lock import is_locked, lock_file
from orbital_rebalancer.jobs.outputs import (
    ERROR_FILE,
    IDENTITY_FILE,
    MANIFEST_FILE,
    RESULT_FILE,
    parse_json,
    read_grid_manifest,
    read_json,
)
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.results.class_recalls import list_grid_recall_warnings, list_recall_warnings


def require_run_directory(directory: Path) -> RunDirectory:
    run_directory = RunDirectory(directory)
    if (directory / MANIFEST_FILE).is_file():
        read_grid_manifest(directory)  # A forecast gets its own error.
        raise InputError(
            f"{directory} holds a sweep or comparison, not one run. Its runs are in "
            f"{directory / 'runs'}; repeat its command to continue it."
        )
    if not run_directory.scenario.is_file():
        if run_directory.lock.exists():
            raise InputError(f"{directory}: the run had not started yet. Repeat its command.")
        cause = f"{run_directory.scenario} is absent" if directory.exists() else "it does not exist"
        raise InputError(f"{directory} is not a run directory: {cause}.")
    return run_directory


def require_contained_run(directory: Path) -> RunDirectory:
    """Like require_run_directory, for the commands that are safe to use on a received run."""
    run_directory = require_run_directory(directory)
    require_contained_files(directory)
    return run_directory


def read_status(directory: Path) -> dict[str, Any]:
    """Return "state" (running, stopped or finished) with the progress, summary or run counts."""
    if (directory / MANIFEST_FILE).is_file():
        return _read_grid_status(directory)
    run_directory = require_contained_run(directory)
    is_running = is_locked(run_directory.lock)  # First: the run may finish meanwhile.
    if (summary := _read_verified_summary(run_directory)) is not None:
        status = {"kind": "run", "state": "finished", **summary}
        return _add_warnings(status, list_recall_warnings(summary))
    progress = _read_logged_progress(run_directory, is_running)
    return {"kind": "run", "state": "running" if is_running else "stopped", **progress}


def _add_warnings(status: dict[str, Any], warnings: list[str]) -> dict[str, Any]:
    return status | {"warnings": warnings} if warnings else status


def _is_process_running(process_key: list[Any] | None) -> bool:
    """process_key is a Progress.launcher."""
    with contextlib.suppress(psutil.Error):
        if process_key:
            return bool(psutil.Process(process_key[0]).create_time() == process_key[1])
    return False


def _read_logged_progress(directory: RunDirectory, is_running: bool) -> dict[str, Any]:
    """progress.json is current only once the running launcher has heard from a leader."""
    from orbital_rebalancer.results.etcd_snapshot import SnapshotDirectory, open_current_log
    from orbital_rebalancer.results.logged_progress import update_progress

    progress, errors = read_progress(directory.root), list[InputError]()
    is_current = is_running and _is_process_running(progress.get("launcher"))
    progress.pop("launcher", None)
    with contextlib.ExitStack() as stack:
        try:
            if not is_current and (directory.root / IDENTITY_FILE).exists():
                directory = stack.enter_context(open_current_log(directory, errors.append))
        except InputError as error:
            errors.append(error)
        if directory.commit_log.exists() and directory.commit_log.stat().st_size:
            is_live = is_running and not isinstance(directory, SnapshotDirectory)
            progress = update_progress(directory, progress, is_live)
    if progress and errors:
        warning = f"the log may be ahead of these values: {errors[0]}"
        return progress | {"warnings": [*progress.get("warnings", ()), warning]}
    return progress


def _read_verified_summary(directory: RunDirectory) -> dict[str, Any] | None:
    """Return None unless the run has finished. Raise ViolationError if its log has rolled back."""
    if not directory.summary.exists():
        return None
    # Imported here, so that the status of a grid loads no solver or checker.
    from orbital_rebalancer.jobs.identity import read_identity
    from orbital_rebalancer.results.log_guard import verify_finished_run

    try:
        verify_finished_run(directory, read_identity(directory).job_id)
        return read_json(directory.summary)
    except (InputError, ViolationError):
        if directory.summary.exists():
            raise
        return None  # `resume` has reopened the run meanwhile


def read_progress(directory: Path) -> dict[str, Any]:
    """Return the run's latest progress, or {} if there is none. A power loss can empty its file."""
    try:
        return parse_json(RunDirectory(directory).progress.read_bytes())
    except (FileNotFoundError, ValueError):
        return {}


def _read_grid_status(directory: Path) -> dict[str, Any]:
    is_running = has_grid_command(directory)  # First: the command may finish meanwhile.
    manifest = read_grid_manifest(directory)
    counts, finished_runs = Counter[str](), []
    for cell in manifest["cells"]:
        cell_directory = directory / "runs" / cell["run_id"]
        counts[cell_status := _read_cell_status(cell_directory)] += 1
        if cell_status in ("reached", "missed"):
            summary = read_json(cell_directory / RESULT_FILE)["summary"]
            finished_runs.append((cell["labels"], summary))
    is_running |= "running" in counts
    is_finished = not counts.keys() & {"pending", "failed"}
    status = {
        "kind": manifest["kind"],
        "state": "running" if is_running else "finished" if is_finished else "stopped",
        "run_count": counts.total(),
        "status_counts": dict(counts),
    }
    return _add_warnings(status, list_grid_recall_warnings(finished_runs))


def is_cell_resumed(directory: Path) -> bool:
    """Whether result.json no longer describes the run in directory.

    Either `resume` has reopened a kept run, or another attempt's files were copied over it.
    """
    run = RunDirectory(directory)
    if not (directory / RESULT_FILE).exists():
        return False
    if "check" not in (record := read_json(directory / RESULT_FILE)):
        return False
    if (
        "run_name" in record
        and (directory / IDENTITY_FILE).exists()
        and read_json(directory / IDENTITY_FILE)["options"]["run_name"] != record["run_name"]
    ):
        return True
    if not run.commit_log.exists():
        return False
    return not run.summary.exists() or read_json(run.summary) != record["summary"]


def _read_cell_status(directory: Path) -> str:
    if (directory / RESULT_FILE).exists() and not is_cell_resumed(directory):
        return str(read_json(directory / RESULT_FILE)["status"])
    if is_locked(get_cell_lock_path(directory)):
        return "running"
    return "failed" if (directory / ERROR_FILE).exists() else "pending"


def get_cell_lock_path(directory: Path) -> Path:
    return directory.parent / ".locks" / directory.name


@contextlib.contextmanager
def register_grid_command(directory: Path) -> Iterator[None]:
    """Make has_grid_command true. Shards run side by side, so each command locks its own file."""
    path = get_cell_lock_path(directory / "runs" / f"command-{uuid.uuid4().hex}")
    with lock_file(path):
        try:
            yield
        finally:
            path.unlink(missing_ok=True)


def has_grid_command(directory: Path) -> bool:
    """Whether a sweep or comparison is running in directory."""
    pattern = get_cell_lock_path(directory / "runs" / "command-*")
    return any(map(is_locked, pattern.parent.glob(pattern.name)))
