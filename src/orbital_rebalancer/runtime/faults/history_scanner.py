"""Reads the faults from history files while they grow."""

import contextlib
import heapq
import mmap
import pickle
import re
import sys
from collections.abc import Collection, Iterable, Iterator, Sequence
from pathlib import Path
from typing import Any, NamedTuple, get_args

import msgspec
from xxhash import xxh3_64_intdigest

from orbital_rebalancer.base.checksums import ChecksumError
from orbital_rebalancer.execution.fault_collector import EVENT_TYPES, FaultCollector
from orbital_rebalancer.records.facts import Faults
from orbital_rebalancer.records.fault_set import FaultSet
from orbital_rebalancer.records.history import (
    AnyEvent,
    HistoryEvent,
    UnscheduledFault,
    decode_event,
    is_partial_line,
)
from orbital_rebalancer.runtime.files.history_writer import get_start_id
from orbital_rebalancer.runtime.hosts.host import Host
from orbital_rebalancer.storage.log_snapshots import read_snapshot_file, write_snapshot_file

MIN_SNAPSHOT_INTERVAL_BYTES = 2**22
SNAPSHOT_INTERVAL_FACTOR = 8
"""The history grows by this many times a snapshot's size before the next one is written."""
_HASHED_TAIL_BYTES = 2**12


def _build_prefix_pattern(types: Iterable[type[HistoryEvent]]) -> bytes:
    names = "|".join(event_type.__name__ for event_type in types)
    return rf'\{{"event":"(?:{names})"'.encode()


_UNKNOWN_LINE_PATTERN = re.compile(rb"\n(?!%b).+" % _build_prefix_pattern(get_args(AnyEvent)))


def find_events(
    path: Path, types: Collection[type[HistoryEvent]], offset: int = 0
) -> tuple[Iterator[Any], int]:
    """Return the events of types in the complete lines from offset on, and the end of those lines.

    The other events are not decoded. If types has UnscheduledFault, one stands for each damaged
    line that may have been among the events.
    """
    if path.stat().st_size <= offset:
        return iter(()), offset
    line_pattern = re.compile(_build_prefix_pattern(types) + b".*")
    with path.open("rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as data:
        end = max(data.rfind(b"\n", offset) + 1, offset)
        if UnscheduledFault not in types:
            return _decode_lines(line_pattern.findall(data, offset, end), False), end
        matches = heapq.merge(
            line_pattern.finditer(data, offset, end),
            _UNKNOWN_LINE_PATTERN.finditer(data, max(offset - 1, 0), end),
            key=re.Match.start,
        )
        return _decode_lines([match[0].lstrip(b"\n") for match in matches], True), end


def _decode_lines(lines: list[bytes], reports_damage: bool) -> Iterator[HistoryEvent]:
    for line in lines:
        try:
            yield decode_event(line)
        except (msgspec.DecodeError, UnicodeDecodeError, ChecksumError) as error:
            # A killed process leaves a partial line, and a power loss leaves NUL bytes.
            is_cut = is_partial_line(line) or b"\0" in line
            if reports_damage and not (is_cut or isinstance(error, msgspec.ValidationError)):
                yield UnscheduledFault("the history", "a line is damaged")


class _ReadPrefix(NamedTuple):
    """The first byte_count bytes of a history file, and a hash of the last ones among them."""

    name: str
    byte_count: int
    tail_hash: int


def _describe_prefix(path: Path, byte_count: int) -> _ReadPrefix:
    with path.open("rb") as file:
        first = file.seek(max(byte_count - _HASHED_TAIL_BYTES, 0))
        return _ReadPrefix(path.name, byte_count, xxh3_64_intdigest(file.read(byte_count - first)))


class HistoryScanner:
    """Follows one host's history. That keeps each fault until a leader has logged it.

    With a snapshot_path, a start reads only the events after the last snapshot. That is a cache,
    like those of storage/log_snapshots.py, and is ignored unless its events are still there.
    """

    def __init__(
        self,
        path: Path,
        host_index: int,
        node_names: Sequence[str],
        snapshot_path: Path | None = None,
        snapshot_key: str = "",
    ) -> None:
        """path is the file of the present start. snapshot_key identifies the code and the job."""
        self._path, self._offset = path, 0
        self._collector, self._returned = FaultCollector(node_names), FaultSet()
        self._snapshot_path = snapshot_path
        self._snapshot_header = f"{snapshot_key} {sys.version} {msgspec.__version__}\0".encode()
        self._snapshot_byte_count = self._unsaved_byte_count = 0
        other_paths = set(path.parent.glob(f"host-{host_index}-*[0-9].jsonl")) - {path}
        earlier_paths = sorted(other_paths, key=get_start_id)
        self._prefixes: list[_ReadPrefix] = []
        """Of earlier_paths."""
        offsets = self._restore_snapshot(earlier_paths)
        for earlier_path in earlier_paths:
            byte_count = earlier_path.stat().st_size
            self._add_events(earlier_path, offsets.get(earlier_path.name, 0))
            self._prefixes.append(_describe_prefix(earlier_path, byte_count))

    def _restore_snapshot(self, paths: list[Path]) -> dict[str, int]:
        """Load the snapshot if it covers a prefix of paths. Return its bytes of each file."""
        data = read_snapshot_file(self._snapshot_path) if self._snapshot_path else b""
        if not data.startswith(self._snapshot_header):
            return {}
        prefixes, collector = pickle.loads(data.removeprefix(self._snapshot_header))
        sizes = [path.stat().st_size for path in paths[: len(prefixes) - 1]]
        if prefixes != list(map(_describe_prefix, paths, [*sizes, prefixes[-1].byte_count])):
            return {}
        self._collector, self._snapshot_byte_count = collector, len(data)
        return {prefix.name: prefix.byte_count for prefix in prefixes}

    def _write_snapshot(self, snapshot_path: Path) -> None:
        self._unsaved_byte_count = 0
        with contextlib.suppress(OSError):  # The next start then reads more of the history.
            prefixes = [*self._prefixes, _describe_prefix(self._path, self._offset)]
            data = self._snapshot_header + pickle.dumps((prefixes, self._collector))
            self._snapshot_byte_count = len(data)
            write_snapshot_file(snapshot_path, data)

    def _add_events(self, path: Path, offset: int) -> int:
        """Collect the events of path from offset on, and return the end of their lines."""
        events, end = find_events(path, EVENT_TYPES, offset)
        self._collector.add_events(path.stem, events)
        self._unsaved_byte_count += end - offset
        return end

    def read_new_faults(self) -> Faults:
        """Return the faults that no earlier call has returned."""
        self._offset = self._add_events(self._path, self._offset)
        interval_bytes = SNAPSHOT_INTERVAL_FACTOR * self._snapshot_byte_count
        if self._snapshot_path and self._unsaved_byte_count > max(
            interval_bytes, MIN_SNAPSHOT_INTERVAL_BYTES
        ):
            self._write_snapshot(self._snapshot_path)
        faults = self._collector.faults.build_record(self._returned)
        self._returned.add_fact(faults)
        return faults

    def list_returned_faults(self) -> Faults:
        """Return the faults of all calls of read_new_faults so far."""
        return self._returned.build_record()


def open_history_scanner(host: Host) -> HistoryScanner:
    return HistoryScanner(
        host.history_path,
        host.topology.host_index,
        host.job.world.node_names,
        host.directory.snapshots / HistoryScanner.__name__,
        f"{host.deployment.code_hash} {host.job.job_id}",
    )
