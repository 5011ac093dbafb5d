"""Snapshots of folds over the commit log, so that a start replays only the log's tail.

Invariant: a snapshot is a cache. One that is absent, damaged, of other code or of another log is
ignored, and the whole log is replayed instead. It ends with a Plan, whose hash covers its chain and
the wall-clock times in that, so an equal entry at its index identifies the log.

Snapshots are pickles. Only `resume` and `launch` load them, which also import the run's own code.
"""

import contextlib
import pickle
import zlib
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from itertools import islice
from pathlib import Path

import msgspec
from xxhash import xxh3_128_digest

from orbital_rebalancer.base.files import remove_abandoned_files, replace_file
from orbital_rebalancer.records.chain import decode_entry
from orbital_rebalancer.records.log_fold import LogFold
from orbital_rebalancer.records.log_head import hash_payload
from orbital_rebalancer.storage.commit_log import LogEntry

EntryReader = Callable[[int], Iterator[LogEntry]]
"""Yields the entries from an index on."""
_CHECKSUM_BYTES = 16


class _Snapshot(msgspec.Struct):
    key: str
    last_index: int
    last_term: int
    last_hash: bytes
    states: bytes


def read_snapshot_file(path: Path) -> bytes:
    with contextlib.suppress(OSError):
        return path.read_bytes()
    return b""


def write_snapshot_file(path: Path, data: bytes) -> None:
    path.parent.mkdir(exist_ok=True)
    remove_abandoned_files(path.parent)
    with replace_file(path, is_durable=False) as temporary_path:
        temporary_path.write_bytes(data)


@dataclass(frozen=True)
class SnapshotFile:
    """The snapshot of folds, which have applied no entry yet."""

    path: Path
    key: str
    """Identifies the code, and all else besides the log that the folds depend on."""
    folds: Sequence[LogFold]

    def _read_snapshot(self) -> _Snapshot | None:
        data = memoryview(read_snapshot_file(self.path))
        if data[:_CHECKSUM_BYTES] == xxh3_128_digest(data[_CHECKSUM_BYTES:]):
            with contextlib.suppress(msgspec.DecodeError):  # of another release
                snapshot = msgspec.msgpack.decode(data[_CHECKSUM_BYTES:], type=_Snapshot)
                return snapshot if snapshot.key == self.key else None
        return None

    def restore_folds(
        self, read_entries: EntryReader, max_term: int | None = None
    ) -> Iterator[LogEntry]:
        """Load the snapshot if it is valid, and return the entries that the folds then lack."""
        snapshot = self._read_snapshot()
        if snapshot and snapshot.last_term <= (max_term or snapshot.last_term):
            entries = read_entries(snapshot.last_index)
            expected = snapshot.last_term, snapshot.last_hash
            if any((e.term, hash_payload(e.payload)) == expected for e in islice(entries, 1)):
                states = pickle.loads(zlib.decompress(snapshot.states))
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
                states = pickle.dumps([fold.export_state() for fold in self.folds])
                snapshot = _Snapshot(self.key, index, term, entry.digest, zlib.compress(states, 1))
                data = msgspec.msgpack.encode(snapshot)
                write_snapshot_file(self.path, xxh3_128_digest(data) + data)
