"""One event per model version, for trackers. docs/guides/python.md describes the fields.

The events follow from the commit log, or from the rounds.csv that a grid keeps in its place. They
are therefore the same whenever, and by whichever process, they are read.
"""

import contextlib
import csv
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, TypeAlias

import msgspec

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.base.file_lock import is_locked
from orbital_rebalancer.jobs.fingerprint import hash_value
from orbital_rebalancer.jobs.outputs import (
    MANIFEST_FILE,
    RESULT_FILE,
    read_grid_manifest,
    read_json,
    write_json,
)
from orbital_rebalancer.records.run_directory import RunDirectory
from orbital_rebalancer.records.run_files import has_started_log
from orbital_rebalancer.results.etcd_snapshot import open_current_log
from orbital_rebalancer.results.log_reader import LogReader
from orbital_rebalancer.results.log_summary import summarize_log
from orbital_rebalancer.results.status import has_grid_command, require_contained_run
from orbital_rebalancer.scenario.stored import read_stored_scenario

CURSOR_FILE = "last_event.json"
POLL_INTERVAL_S = 0.5
IDLE_RATIO = 4
"""A live log is read again only after this many times the duration of the last reading."""

Event: TypeAlias = dict[str, Any]
EventCallback: TypeAlias = Callable[[Event], None]


class _VersionEvent(msgspec.Struct, frozen=True):
    """The fields are columns of rounds.csv."""

    model_version: int
    round: int
    mission_time_s: float
    training_loss: float | None
    validation_accuracy: float
    min_class_recall: float
    sample_count: int
    energy_wh: float
    moved_tile_count: int


def _convert_row(row: dict[str, Any]) -> Event:
    row = {name: None if value == "" else value for name, value in row.items()}
    return msgspec.structs.asdict(msgspec.convert(row, _VersionEvent, strict=False))


def read_run_events(path: Path) -> list[Event]:
    """Return the events of a running, stopped or finished run."""
    run, table_path = require_contained_run(path), path / "rounds.csv"
    if not run.commit_log.exists() and table_path.exists():
        with table_path.open(encoding="utf-8-sig", newline="") as file:
            return list(map(_convert_row, csv.DictReader(file)))
    with open_current_log(run) as directory:
        if not has_started_log(directory, read_stored_scenario(directory.scenario)):
            return []
        versions = summarize_log(LogReader(directory)).account.versions
    return [_convert_row(row._asdict()) for row in versions]


def read_cell_events(path: Path, labels: dict[str, Any]) -> list[Event]:
    """Return the events of a grid's run: none until it has a result, as it may be repeated."""
    if not (path / RESULT_FILE).exists() or not RunDirectory(path).scenario.exists():
        return []
    return [{"run_id": path.name, "labels": labels, **event} for event in read_run_events(path)]


def deliver_events(path: Path, events: list[Event], on_version: EventCallback) -> None:
    """Pass on the events of the run in path that no earlier call has, in any process.

    Cells with equal settings share path, so each set of labels has its own cursor.
    """
    last_version, cursor_path = 0, path / CURSOR_FILE
    if events and "labels" in events[0]:
        cursor_path = cursor_path.with_stem(f"{cursor_path.stem}-{hash_value(events[0]['labels'])}")
    with contextlib.suppress(InputError, OSError):  # A power loss can empty the file.
        last_version = read_json(cursor_path)["model_version"]
    for event in events:
        if event["model_version"] > last_version:
            on_version(event)
            write_json(cursor_path, {"model_version": event["model_version"]}, is_durable=False)


class LiveReader:
    """Reads the events of a run while it starts and runs."""

    def __init__(self, path: Path) -> None:
        self._path, self._next_read_s = path, 0.0

    def poll_events(self) -> list[Event]:
        """Return all events so far, or none if no reading is due or the log is unreadable."""
        if (started_s := time.monotonic()) < self._next_read_s:
            return []
        events = []
        with contextlib.suppress(InputError, OSError, msgspec.DecodeError):
            events = read_run_events(self._path)
        idle_s = max(IDLE_RATIO * (time.monotonic() - started_s), POLL_INTERVAL_S)
        self._next_read_s = time.monotonic() + idle_s
        return events


def iterate_events(path: Path, after_version: int = 0, follow: bool = False) -> Iterator[Event]:
    """Yield the events of a run or a grid. If follow, wait for new ones until it ends."""
    if (path / MANIFEST_FILE).is_file():
        yield from (e for e in _iterate_grid(path, follow) if e["model_version"] > after_version)
        return
    lock, reader, is_running = require_contained_run(path).lock, LiveReader(path), True
    while is_running:
        is_running = follow and is_locked(lock)  # First: the run may end meanwhile.
        for event in reader.poll_events() if is_running else read_run_events(path):
            if event["model_version"] > after_version:
                after_version = event["model_version"]
                yield event
        time.sleep(POLL_INTERVAL_S * is_running)


def _iterate_grid(path: Path, follow: bool) -> Iterator[Event]:
    """Cells with equal settings share a directory, and each gets its events."""
    pending = dict(enumerate(read_grid_manifest(path)["cells"]))
    while pending:
        is_running = follow and has_grid_command(path)  # First: the command may end meanwhile.
        for index, cell in list(pending.items()):
            cell_path = path / "runs" / cell["run_id"]
            if not is_running or (cell_path / RESULT_FILE).exists():
                yield from read_cell_events(cell_path, pending.pop(index)["labels"])
        time.sleep(POLL_INTERVAL_S * bool(pending))
