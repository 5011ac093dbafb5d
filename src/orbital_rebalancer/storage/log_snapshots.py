"""Snapshots of folds over the commit log, so that a start replays only the log's tail.

Invariant: a snapshot is a cache. One that is absent, damaged, of other code or of another log is
ignored, and the whole log is replayed instead. It ends with a Plan, whose hash covers its chain and
the wall-clock times in that, so an equal entry at its index identifies the log.

A snapshot holds a pickle, so it is signed with a key in the user's cache directory. One that came
with a run from elsewhere, or from an earlier release, has no valid signature and is never loaded.
"""

import contextlib
import hmac
import os
import pickle
import secrets
import sys
import zlib
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from itertools import islice
from pathlib import Path

import msgspec
import numpy as np

from orbital_rebalancer.base.errors import ResourceError
from orbital_rebalancer.base.files import (
    PRIVATE_MODE,
    publish_file,
    remove_abandoned_files,
    replace_file,
)
from orbital_rebalancer.datasets.cache import get_cache_directory
from orbital_rebalancer.records.chain import decode_entry
from orbital_rebalancer.records.log_fold import FoldState, LogFold
from orbital_rebalancer.records.log_head import hash_payload
from orbital_rebalancer.storage.commit_log import LogEntry

EntryReader = Callable[[int], Iterator[LogEntry]]
"""Yields the entries from an index on."""
_SIGNATURE_BYTES = _SIGNING_KEY_BYTES = 32


class _Snapshot(msgspec.Struct):
    key: str
    last_index: int
    last_term: int
    last_hash: bytes
    states: bytes


def _get_signing_key_path() -> Path:
    return get_cache_directory() / f"snapshot-key-{os.geteuid()}"


def _read_signing_key() -> bytes | None:
    """Return None unless the key is complete and this user's. Users may share a cache."""
    with contextlib.suppress(OSError, ResourceError), _get_signing_key_path().open("rb") as file:
        is_own = os.fstat(file.fileno()).st_uid == os.geteuid()
        if is_own and len(key := file.read()) == _SIGNING_KEY_BYTES:
            return key
    return None


def _create_signing_key() -> bytes | None:
    """If two processes create the key at once, a snapshot of one of them may be ignored later."""
    with contextlib.suppress(OSError, ResourceError):
        (path := _get_signing_key_path()).parent.mkdir(parents=True, exist_ok=True)
        publish_file(path, [secrets.token_bytes(_SIGNING_KEY_BYTES)], PRIVATE_MODE)
    return _read_signing_key()


def read_snapshot_file(path: Path) -> bytes:
    """Return the data that write_snapshot_file has signed with this user's key, or else b""."""
    with contextlib.suppress(OSError):
        if path.is_file() and (key := _read_signing_key()):
            content = path.read_bytes()
            signature, data = content[:_SIGNATURE_BYTES], content[_SIGNATURE_BYTES:]
            if hmac.compare_digest(signature, hmac.digest(key, data, "sha256")):
                return data
    return b""


def write_snapshot_file(path: Path, data: bytes) -> None:
    """Write nothing if the user has no writable cache directory."""
    if (key := _read_signing_key() or _create_signing_key()) is None:
        return
    path.parent.mkdir(exist_ok=True)
    remove_abandoned_files(path.parent)
    with replace_file(path, is_durable=False) as temporary_path:
        temporary_path.write_bytes(hmac.digest(key, data, "sha256") + data)


def _load_states(snapshot: _Snapshot) -> list[FoldState] | None:
    with contextlib.suppress(Exception):  # pickle raises any type if a class has changed.
        states: list[FoldState] = pickle.loads(zlib.decompress(snapshot.states))
        return states
    return None


@dataclass(frozen=True)
class SnapshotFile:
    """The snapshot of folds, which have applied no entry yet."""

    path: Path
    key: str
    """Identifies the code, and all else besides the log that the folds depend on."""
    folds: Sequence[LogFold]

    @property
    def _full_key(self) -> str:
        """Adds the types of the folds, and the libraries whose objects the pickle holds."""
        fold_names = [type(fold).__qualname__ for fold in self.folds]
        return repr((self.key, fold_names, sys.version, msgspec.__version__, np.__version__))

    def _read_snapshot(self) -> _Snapshot | None:
        with contextlib.suppress(msgspec.DecodeError):  # It is absent, or of another release.
            snapshot = msgspec.msgpack.decode(read_snapshot_file(self.path), type=_Snapshot)
            return snapshot if snapshot.key == self._full_key else None
        return None

    def restore_folds(
        self, read_entries: EntryReader, max_term: int | None = None
    ) -> Iterator[LogEntry]:
        """Load the snapshot if it is valid, and return the entries that the folds then lack."""
        snapshot = self._read_snapshot()
        if snapshot and snapshot.last_term <= (max_term or snapshot.last_term):
            entries = read_entries(snapshot.last_index)
            expected = snapshot.last_term, snapshot.last_hash
            is_own = any((e.term, hash_payload(e.payload)) == expected for e in islice(entries, 1))
            if is_own and (states := _load_states(snapshot)):
                for fold, state in zip(self.folds, states, strict=True):
                    fold.import_state(state)
                return entries
        return read_entries(0)

    def extend_snapshot(self, read_entries: EntryReader, plan_index: int) -> None:
        """Replace the snapshot with one that ends at plan_index, unless it reaches that already."""
        for index, term, payload in self.restore_folds(read_entries):
            if index > plan_index:
                return
            entry = decode_entry(payload)
            for fold in self.folds:
                fold.add_entry(entry, payload)
            if index == plan_index:
                states = zlib.compress(pickle.dumps([f.export_state() for f in self.folds]), 1)
                snapshot = _Snapshot(self._full_key, index, term, entry.digest, states)
                write_snapshot_file(self.path, msgspec.msgpack.encode(snapshot))
