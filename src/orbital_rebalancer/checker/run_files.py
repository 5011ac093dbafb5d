"""Readers of a run directory's files. They never change it."""

import hashlib
import re
import sqlite3
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager
from pathlib import Path
from typing import Any

import msgspec
import numpy as np

from orbital_rebalancer.base.arrays import RecordArray
from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.base.file_lock import is_locked
from orbital_rebalancer.checker.commit_log import Entry, Term
from orbital_rebalancer.records.arrays import CONTACT
from orbital_rebalancer.records.chain import matches_checksum
from orbital_rebalancer.records.codec import build_decoder
from orbital_rebalancer.records.contact_file import upgrade_contacts_v1
from orbital_rebalancer.records.run_directory import RunDirectory, WorldRecord
from orbital_rebalancer.records.tensor_files import FILE_NAME_PATTERN
from orbital_rebalancer.records.upgrade import require_known_version
from orbital_rebalancer.scenario.schema import Scenario
from orbital_rebalancer.scenario.stored import read_stored_scenario


@contextmanager
def translate_errors(path: Path) -> Iterator[None]:
    """Raise InputError if reading path fails."""
    try:
        yield
    except (OSError, sqlite3.Error, msgspec.DecodeError) as error:
        raise InputError(f"cannot read {path}: {error}") from error


def require_stopped(directory: RunDirectory) -> None:
    """Raise InputError while a launcher changes the directory."""
    with translate_errors(directory.lock):
        if is_locked(directory.lock):
            raise InputError(f"{directory.root} is in use by a running launcher.")


def read_scenario(directory: RunDirectory) -> Scenario:
    """Read the resolved scenario. The files that it names need not exist."""
    return read_stored_scenario(directory.scenario)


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


def read_summary(directory: RunDirectory) -> dict[str, Any] | None:
    """Read summary.json, which only a finished run has."""
    if not directory.summary.exists():
        return None
    with translate_errors(directory.summary):
        return msgspec.json.decode(directory.summary.read_bytes(), type=dict[str, Any])


def read_tensor_file(directory: RunDirectory, name: str) -> bytes | None:
    """Return None if the file is absent."""
    path = directory.tensors / name
    with translate_errors(path):
        return path.read_bytes() if FILE_NAME_PATTERN.fullmatch(name) and path.exists() else None


def hash_model(directory: RunDirectory) -> str:
    """Return the SHA-256 of the final model's file."""
    path = directory.root / "model.safetensors"
    with translate_errors(path):
        return hashlib.sha256(path.read_bytes()).hexdigest()


@contextmanager
def open_log(
    directory: RunDirectory, on_damage: Callable[[int], None] | None = None
) -> Iterator[tuple[Iterator[Entry], list[Term]]]:
    """Yield a stream of the SQLite log's entries, and its terms.

    on_damage gets the index of each entry that fails its checksum. The default raises InputError.
    """
    path = directory.commit_log.absolute()

    def read_entries(query: str) -> Iterator[Entry]:
        for index, term, payload, checksum in connection.execute(query):
            if not matches_checksum(index, term, payload, checksum):
                if on_damage is None:
                    raise InputError(f"{path}: entry {index} does not match its checksum.")
                on_damage(index)
            yield index, term, payload

    # immutable creates no -wal and -shm files, but would ignore the WAL of a killed run.
    mode = "mode=ro" if Path(f"{path}-wal").exists() else "mode=ro&immutable=1"
    with (
        translate_errors(path),
        closing(sqlite3.connect(f"{path.as_uri()}?{mode}", uri=True)) as connection,
    ):
        tables = {name for (name,) in connection.execute("SELECT name FROM sqlite_master")}
        if "terms" not in tables:  # the run stopped while it created the log
            yield iter(()), []
            return
        terms = connection.execute("SELECT term, leader_id, first_index FROM terms").fetchall()
        source = "NULL FROM entries"
        if "checksums" in tables:
            source = "checksum FROM entries LEFT JOIN checksums USING (entry_index)"
        query = f"SELECT entry_index, term, payload, {source} ORDER BY entry_index"
        yield read_entries(query), terms


def list_history_files(directory: RunDirectory) -> dict[Path, int]:
    """Return the event files with their host index, by host and start time."""
    matches = (
        (re.fullmatch(r"host-(\d+)-(\d+)\.jsonl", path.name), path)
        for path in directory.history.glob("host-*.jsonl")
    )
    files = sorted((int(match[1]), int(match[2]), path) for match, path in matches if match)
    return {path: host_index for host_index, _, path in files}
