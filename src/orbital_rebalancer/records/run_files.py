"""Readers of a run directory's files. They never change it."""

import mmap
import os
import re
import shutil
import sqlite3
import tempfile
from collections.abc import Callable, Iterable, Iterator
from contextlib import ExitStack, closing, contextmanager, suppress
from pathlib import Path
from typing import Any, TypeVar

import msgspec
import numpy as np

from orbital_rebalancer.base.arrays import RecordArray
from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.records.arrays import CONTACT
from orbital_rebalancer.records.chain import matches_checksum
from orbital_rebalancer.records.codec import build_decoder
from orbital_rebalancer.records.contact_file import upgrade_contacts_v1
from orbital_rebalancer.records.facts import StoppingLimits
from orbital_rebalancer.records.history import (
    Appended,
    Elected,
    EpochStarted,
    HostStopped,
    LoadDebited,
    read_events,
)
from orbital_rebalancer.records.log import replace_limits
from orbital_rebalancer.records.log_head import LogHead, build_log_head
from orbital_rebalancer.records.rollback import (
    LogPosition,
    collect_file_evidence,
    describe_rollback,
)
from orbital_rebalancer.records.run_directory import RunDirectory, WorldRecord
from orbital_rebalancer.records.upgrade import require_known_version
from orbital_rebalancer.scenario.schema import Scenario
from orbital_rebalancer.scenario.stored import read_stored_scenario

Entry = tuple[int, int, bytes]
"""(entry_index, term, payload)"""
Term = tuple[int, str, int]
"""(term, leader_id, length of the log when the term was acquired)"""
_Event = TypeVar("_Event", Appended, Elected, EpochStarted, HostStopped)


@contextmanager
def translate_errors(path: Path) -> Iterator[None]:
    """Raise InputError if reading path fails."""
    try:
        yield
    except (OSError, sqlite3.Error, msgspec.DecodeError) as error:
        raise InputError(f"cannot read {path}: {error}") from error


def has_started_log(directory: RunDirectory, scenario: Scenario) -> bool:
    """Whether the log has an entry, or another file shows that it had one.

    Raise InputError if the log is still in etcd.
    """
    if scenario.cluster.etcd_endpoints and not directory.commit_log.exists():
        raise InputError(
            f"{directory.commit_log} is absent: it mirrors the log in etcd once the job has begun. "
            "Resume the run first."
        )
    if directory.summary.exists():
        return True
    with suppress(InputError):  # a log is unreadable for an instant while it is created
        if directory.commit_log.exists():
            with open_log(directory, lambda index: None) as (entries, _):
                if next(entries, None) is not None:
                    return True
    if describe_rollback(LogPosition(), collect_file_evidence(directory)):
        return True
    for path in list_history_files(directory):
        with translate_errors(path):
            if any(isinstance(event, Appended | EpochStarted) for event in read_events(path)):
                return True
    return False


def read_scenario(directory: RunDirectory) -> Scenario:
    """Read the resolved scenario, with the log's limits. The files that it names need not exist."""
    scenario, limits = read_stored_scenario(directory.scenario), tuple[StoppingLimits, ...]()
    with suppress(InputError):  # Whoever replays the log reports its damage.
        limits = read_log_head(directory).limits
    return replace_limits(scenario, limits[-1]) if limits else scenario


def read_world(directory: RunDirectory) -> WorldRecord:
    """Read the satellites' physical values."""
    with translate_errors(directory.world):
        world: WorldRecord = build_decoder(WorldRecord).decode(directory.world.read_bytes())
    require_known_version(world.format_version, directory.world)
    return world


def read_contacts(directory: RunDirectory) -> RecordArray:
    """Read the CONTACT rows, without a partly written last one."""
    with translate_errors(directory.contacts):
        if directory.contacts_v1.exists():
            data = upgrade_contacts_v1(directory.contacts_v1.read_bytes())
        else:
            data = directory.contacts.read_bytes()
    return np.frombuffer(data, CONTACT, len(data) // CONTACT.itemsize)


@contextmanager
def _connect_read_only(path: Path) -> Iterator[sqlite3.Connection]:
    # immutable creates no -wal and -shm files, but would ignore the WAL of a killed run.
    has_wal = Path(f"{path}-wal").exists()
    with ExitStack() as stack:
        if has_wal and not (Path(f"{path}-shm").exists() or os.access(path.parent, os.W_OK)):
            # SQLite must create the -shm file to read the WAL.
            copy_path = Path(stack.enter_context(tempfile.TemporaryDirectory()), path.name)
            for suffix in "", "-wal":
                shutil.copyfile(f"{path}{suffix}", f"{copy_path}{suffix}")
            path = copy_path
        uri = f"{path.as_uri()}?{'mode=ro' if has_wal else 'mode=ro&immutable=1'}"
        yield stack.enter_context(closing(sqlite3.connect(uri, uri=True)))


@contextmanager
def open_log(
    directory: RunDirectory,
    on_damage: Callable[[int], None] | None = None,
    is_reversed: bool = False,
    first_index: int = 0,
) -> Iterator[tuple[Iterator[Entry], list[Term]]]:
    """Yield a stream of the SQLite log's entries from first_index on, and its terms.

    on_damage gets the index of each entry that fails its checksum. The default raises InputError.
    """
    path = directory.commit_log.absolute()

    with translate_errors(path), _connect_read_only(path) as connection:
        terms, query = _inspect_log_tables(connection)
        order = "ORDER BY entry_index DESC" if is_reversed else "ORDER BY entry_index"
        selection = f"WHERE entry_index >= {first_index}" if first_index else ""
        rows = connection.execute(f"{query} {selection} {order}") if query else ()
        yield _verify_rows(path, rows, on_damage), terms


def copy_log_file(path: Path, destination: Path) -> None:
    """Copy the SQLite log at path, to which another process may be writing."""
    with (
        translate_errors(path),
        _connect_read_only(path.absolute()) as source,
        closing(sqlite3.connect(destination)) as copy,
    ):
        source.backup(copy)


def _inspect_log_tables(connection: sqlite3.Connection) -> tuple[list[Term], str]:
    """Return the terms, and the query for the entries. Both are empty while a log is created."""
    tables = {name for (name,) in connection.execute("SELECT name FROM sqlite_master")}
    if "terms" not in tables:
        return [], ""
    terms = connection.execute("SELECT term, leader_id, first_index FROM terms").fetchall()
    source = "NULL FROM entries"
    if "checksums" in tables:
        source = "checksum FROM entries LEFT JOIN checksums USING (entry_index)"
    return terms, f"SELECT entry_index, term, payload, {source}"


def _verify_rows(
    path: Path, rows: Iterable[Any], on_damage: Callable[[int], None] | None
) -> Iterator[Entry]:
    for index, term, payload, checksum in rows:
        if not matches_checksum(index, term, payload, checksum):
            if on_damage is None:
                raise InputError(f"{path}: entry {index} does not match its checksum.")
            on_damage(index)
        yield index, term, payload


def read_log_head(
    directory: RunDirectory, on_damage: Callable[[int], None] | None = None
) -> LogHead:
    """Return the head of the SQLite log, which may be absent. on_damage is as in open_log."""
    path = directory.commit_log.absolute()

    def read_payload(index: int) -> bytes:
        rows = connection.execute(f"{query} WHERE entry_index = ?", (index,)).fetchall()
        return next(_verify_rows(path, rows or [(index, None, b"", None)], on_damage))[2]

    if not path.exists():
        return LogHead()
    with translate_errors(path), _connect_read_only(path) as connection:
        terms, query = _inspect_log_tables(connection)
        if not query:
            return LogHead()
        (length,) = connection.execute("SELECT max(entry_index) + 1 FROM entries").fetchone()
        return build_log_head(length or 0, (term[2] for term in terms), read_payload)


def find_last_event(path: Path, event_type: type[_Event]) -> _Event | None:
    """Return the last complete event of event_type in a history file."""
    if (stop := path.stat().st_size) == 0:
        return None
    prefix = f'{{"event":"{event_type.__name__}"'.encode()
    with path.open("rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as data:
        while (stop := data.rfind(prefix, 0, stop)) >= 0:
            data.seek(stop)
            with suppress(msgspec.DecodeError):  # a partial line
                return msgspec.json.decode(data.readline(), type=event_type)
    return None


def list_history_files(directory: RunDirectory) -> dict[Path, int]:
    """Return the event files with their host index, by host and in the order of their starts.

    A replacement host's clock may be behind, so the files' last terms and epochs decide. A file
    without any follows the one that precedes it by name.
    """
    matches = (
        (re.fullmatch(r"host-(\d+)-(\d+)\.jsonl", path.name), path)
        for path in directory.history.glob("host-*.jsonl")
    )
    files = sorted((int(match[1]), int(match[2]), path) for match, path in matches if match)
    keys, positions = {}, dict[int, tuple[int, int]]()
    for host_index, _, path in files:
        with translate_errors(path):
            if event := find_last_event(path, EpochStarted):
                positions[host_index] = event.term, event.epoch
        keys[path] = host_index, positions.get(host_index, (0, 0))
    return {path: keys[path][0] for path in sorted(keys, key=keys.__getitem__)}


def read_replicated_debits(directory: RunDirectory) -> list[LoadDebited]:
    if not (path := directory.replicated_debits).exists():
        return []
    with translate_errors(path):
        return [event for event in read_events(path) if isinstance(event, LoadDebited)]
