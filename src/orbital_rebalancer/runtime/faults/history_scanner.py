"""Reads the faults from history files while they grow."""

import contextlib
import mmap
import re
from collections.abc import Iterable, Iterator, Sequence
from pathlib import Path
from typing import Any

import msgspec

from orbital_rebalancer.execution.fault_collector import EVENT_TYPES, FaultCollector
from orbital_rebalancer.records.facts import Faults
from orbital_rebalancer.records.fault_set import FaultSet
from orbital_rebalancer.records.history import EVENT_DECODER, HistoryEvent
from orbital_rebalancer.runtime.files.history_writer import get_start_id


def find_events(
    path: Path, types: Iterable[type[HistoryEvent]], offset: int = 0
) -> tuple[Iterator[Any], int]:
    """Return the events of types in the complete lines from offset on, and the end of those lines.

    The other events are not decoded.
    """
    if path.stat().st_size <= offset:
        return iter(()), offset
    names = "|".join(event_type.__name__ for event_type in types)
    line_pattern = re.compile(rf'\{{"event":"(?:{names})".*'.encode())
    with path.open("rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as data:
        end = max(data.rfind(b"\n", offset) + 1, offset)
        return _decode_lines(line_pattern.findall(data, offset, end)), end


def _decode_lines(lines: list[bytes]) -> Iterator[HistoryEvent]:
    for line in lines:
        with contextlib.suppress(msgspec.DecodeError):  # the partial line of a killed process
            yield EVENT_DECODER.decode(line)


class HistoryScanner:
    """Follows one host's history. That keeps each fault until a leader has logged it."""

    def __init__(self, path: Path, host_index: int, node_names: Sequence[str]) -> None:
        """path is the file of the present start."""
        self._path, self._offset = path, 0
        self._collector, self._returned = FaultCollector(node_names), FaultSet()
        earlier_paths = set(path.parent.glob(f"host-{host_index}-*[0-9].jsonl")) - {path}
        for earlier_path in sorted(earlier_paths, key=get_start_id):
            self._collector.add_events(earlier_path.stem, find_events(earlier_path, EVENT_TYPES)[0])

    def read_new_faults(self) -> Faults:
        """Return the faults that no earlier call has returned."""
        events, self._offset = find_events(self._path, EVENT_TYPES, self._offset)
        self._collector.add_events(self._path.stem, events)
        faults = self._collector.faults.build_record(self._returned)
        self._returned.add_fact(faults)
        return faults

    def list_returned_faults(self) -> Faults:
        """Return the faults of all calls of read_new_faults so far."""
        return self._returned.build_record()
