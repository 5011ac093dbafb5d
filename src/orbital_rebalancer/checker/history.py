"""Joins the history's files, and finds the epochs whose evidence may be lost."""

import sys
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from itertools import pairwise
from typing import Any, NamedTuple, TypeVar

import numpy as np
from msgspec.structs import replace

from orbital_rebalancer.base.arrays import BoolArray, IntArray, RecordArray
from orbital_rebalancer.checker.event_tables import ROW_TYPES, EventFile
from orbital_rebalancer.checker.findings import Findings
from orbital_rebalancer.records.history import (
    Appended,
    Elected,
    EpochStarted,
    FaultApplied,
    FaultInjected,
    HistoryEvent,
    HostStarted,
    HostStopped,
    HostZeroSeen,
    LoadDebited,
    ParcelSent,
    Published,
    Rewound,
    SatelliteEvent,
    StepRepeated,
    UnscheduledFault,
    UpdateCorrupted,
)
from orbital_rebalancer.records.upgrade import require_known_version
from orbital_rebalancer.scenario.faults import PROCESS_FAULT_KINDS

LAST_EPOCH = sys.maxsize

FaultEvent = FaultInjected | FaultApplied | UnscheduledFault | UpdateCorrupted
_Event = TypeVar("_Event", bound=HistoryEvent)


class HostFile(NamedTuple):
    """The extent of one history file. The epochs are None if it has no EpochStarted."""

    start: HostStarted
    first_epoch: int | None
    last_epoch: int | None
    is_stopped: bool
    terms: set[int]
    """Of its EpochStarted events."""
    acquired_terms: set[int]
    read_events: Callable[[IntArray], Iterator[Any]]


class Restart(NamedTuple):
    """Precedes a satellite's events of one file."""

    epoch: int
    """The log had not passed it yet. 0 if the stores are as the previous file left them."""
    follows_gap: bool
    follows_lost_file: bool


class LinkFault(NamedTuple):
    """A fault, and the indices of the events that its file recorded after it."""

    fault: FaultInjected
    first: int
    stop: int


class History:
    """The events of all files. Files of one host must be given in the order of their starts.

    An event's index counts through all files.
    """

    def __init__(
        self, files: Iterable[EventFile], satellite_count: int, findings: Findings
    ) -> None:
        self.event_count = 0
        self.hosts: dict[int, list[HostFile]] = defaultdict(list)
        self.leader_events: list[HistoryEvent] = []
        self._events_by_type: dict[type, list[Any]] = defaultdict(list)
        self.fault_ids: dict[int, set[str]] = defaultdict(set)
        """By host, the scheduled faults that it recorded."""
        self.fault_events: dict[int, list[FaultEvent]] = defaultdict(list)
        """By host."""
        self.link_faults: list[LinkFault] = []
        self._satellite_count = satellite_count
        self._findings = findings
        self._files: list[HostFile] = []
        self._file_offsets = [0]
        """The index of each file's first event, and then event_count."""
        self._attempt_rows: list[tuple[int, int, int, int, int]] = []
        """(index, term, epoch, attempt, the host's epoch) per file start and EpochStarted."""
        parts = [[np.empty(0, row_type)] for row_type in ROW_TYPES]
        for file in files:
            self._add_file(file, parts)
        self.sent, self.debits, self.trainings, store_events = map(_concatenate_tables, parts)
        """SENT, DEBITED and TRAINED rows, in the order of their indices."""
        self._attempts = np.array(self._attempt_rows, np.int64).reshape(-1, 5).T.copy()
        tables = (self.debits, self.trainings, store_events)
        self._timeline_keys = np.concatenate([self._compute_keys(rows) for rows in tables])
        self._timeline_keys.sort()
        self.host_indices = [-1] * satellite_count
        """Per satellite. -1 stands for the hosts that left no file."""
        for index, (first_file, *_) in self.hosts.items():
            start = first_file.start
            for satellite in range(start.first_satellite, start.stop_satellite):
                self.host_indices[satellite] = index
        self.is_single_host = not self.hosts.get(0) or not any(self.host_indices)
        self._gaps = {index: self._find_gaps(index) for index in set(self.host_indices)}
        self._restarts = [self._build_restart(file) for file in self._files]
        self.repeated_steps = sorted(
            {
                step
                for step in self.list_events(StepRepeated)
                if 0 <= step.satellite < satellite_count
            },
            key=lambda step: (step.start_s, step.epoch, step.satellite, step.end_s),
        )

    def list_events(self, event_type: type[_Event]) -> list[_Event]:
        """Return the events of a type that is in no table and not among leader_events."""
        return self._events_by_type[event_type]

    def _add_file(self, file: EventFile, parts: list[list[RecordArray]]) -> None:
        """Append the file's rows to parts, and apply the events of its launcher."""
        report, first = self._findings.add_violation, self.event_count
        if not any(block.event_count for block in file.blocks):
            return  # the launcher died between creating the file and its first write
        (start,) = file.read_events(np.zeros(1, np.int64))
        if not isinstance(start, HostStarted) or start.stop_satellite > self._satellite_count:
            report("history-malformed", f"a history file starts with {start}")
            return
        require_known_version(start.format_version, "history")
        host_events, epoch_marks, invalid_indices = [], [], []
        for block in file.blocks:
            offset = self.event_count
            self.event_count += block.event_count
            host_events += [(offset + index, event) for index, event in block.host_events]
            invalid_indices += [offset + index for index in block.overflow_indices]
            for rows, part in zip(block.tables, parts, strict=True):
                rows["index"] += offset
                if "satellite" in (rows.dtype.names or ()):
                    satellites = rows["satellite"]
                    is_own = (satellites >= start.first_satellite) & (
                        satellites < start.stop_satellite
                    )
                    invalid_indices += rows["index"][~is_own].tolist()
                    rows = rows if is_own.all() else rows[is_own]
                part.append(rows)
            debits = parts[1][-1]
            epoch_marks += debits[["index", "epoch"]][np.flatnonzero(debits["epoch"])[:1]].tolist()
        for event in file.read_events(np.array(sorted(invalid_indices), np.int64) - first):
            report("history-malformed", f"host {start.host_index} recorded {event}")
        tag, epoch = (0, 0, 0), 0
        self._attempt_rows.append((first, *tag, epoch))
        for index, event in host_events[1:]:
            if isinstance(event, FaultEvent):
                self.fault_events[start.host_index].append(event)
            if isinstance(event, EpochStarted):
                attempt = tag[2] + 1 if tag[:2] == (event.term, event.epoch) else 0
                tag, epoch = (event.term, event.epoch, attempt), max(epoch, event.epoch)
                self._attempt_rows.append((index, *tag, epoch))
                epoch_marks.append((index, epoch))
            elif isinstance(event, FaultInjected):
                self._events_by_type[FaultInjected].append(event)
                self.fault_ids[start.host_index].add(event.fault_id)
                if event.kind in ("partition", "link_drop"):
                    self.link_faults.append(LinkFault(event, index, self.event_count))
                elif event.kind in PROCESS_FAULT_KINDS and (
                    stations := [node for node in event.targets if node >= self._satellite_count]
                ):
                    outage = replace(event, targets=tuple(stations), includes_coordinator=False)
                    self.link_faults.append(LinkFault(outage, index, self.event_count))
            elif isinstance(event, Elected | Appended | Published | Rewound):
                self.leader_events.append(event)
            else:
                self._events_by_type[type(event)].append(event)
        self._check_load_debits(event for _, event in host_events)
        first_epoch = next((mark for _, mark in sorted(epoch_marks) if mark), None)
        is_stopped = host_events[-1] == (self.event_count - 1, HostStopped())
        terms = {event.term for _, event in host_events if isinstance(event, EpochStarted)}
        acquired_terms = {event.term for _, event in host_events if isinstance(event, Elected)}
        self._files.append(
            HostFile(
                start,
                first_epoch,
                epoch or None,
                is_stopped,
                terms,
                acquired_terms,
                file.read_events,
            )
        )
        self._file_offsets.append(self.event_count)
        self.hosts[start.host_index].append(self._files[-1])

    def _check_load_debits(self, events: Iterable[HistoryEvent]) -> None:
        """Report the parcels and standbys' steps of one file that precede their debit."""
        debits = set()
        for event in events:
            if type(event) is LoadDebited:
                debits.add((event.satellite, event.key.partition(" at ")[0]))
            if type(event) is ParcelSent and event.source < self._satellite_count:
                satellite, key = event.source, f"send {event.bundle}.{event.index}"
            elif type(event) is StepRepeated:
                satellite, key = event.satellite, f"step {event.epoch}"
            else:
                continue
            if (satellite, key) not in debits:
                message = f"satellite {satellite} has no debit before {event}"
                self._findings.add_violation("action-before-debit", message)

    def _compute_keys(self, rows: RecordArray, node_column: str = "satellite") -> IntArray:
        """Return keys that sort rows by node, and then by index."""
        return np.asarray(rows[node_column] * self.event_count + rows["index"])

    def find_executions(self) -> IntArray:
        """Return, per SENT row, the index of its sender's latest debit, or -term for a station.

        Report the messages and training steps whose latest debit is not for their attempt.
        """
        debits = np.append(self.debits, np.zeros(1, self.debits.dtype))  # the last stands for none
        debits["index"][-1] = -LAST_EPOCH
        keys = self._compute_keys(self.debits)
        order = np.append(keys.argsort(), -1)
        keys, file_offsets = keys[order[:-1]], np.array(self._file_offsets)

        def match_debits(
            rows: RecordArray, node_column: str, attempts: IntArray | int
        ) -> tuple[IntArray, BoolArray]:
            matches = order[keys.searchsorted(self._compute_keys(rows, node_column)) - 1]
            file_firsts = file_offsets[file_offsets.searchsorted(rows["index"], "right") - 1]
            is_found = debits["satellite"][matches] == rows[node_column]
            matches[~is_found | (debits["index"][matches] < file_firsts)] = -1
            is_other = debits["epoch"][matches] != rows["epoch"]
            return debits["index"][matches], is_other | (debits["attempt"][matches] != attempts)

        sent, trainings = self.sent, self.trainings
        executions, is_undebited = match_debits(sent, "source", sent["attempt"])
        # A hop that an earlier plan reserved was debited then; see EnergyCheck.check_receivers.
        is_satellite = sent["source"] < self._satellite_count
        is_satellite &= ~is_undebited | (sent["plan_age"] == 0)
        undebited = sent["index"][is_undebited & is_satellite].tolist()
        undebited += trainings["index"][match_debits(trainings, "satellite", 0)[1]].tolist()
        for event in map(self.read_event, sorted(undebited)):
            satellite = event.satellite if isinstance(event, SatelliteEvent) else event.source
            self._findings.add_violation(
                "action-before-debit",
                f"epoch {event.epoch}: satellite {satellite} has no debit before {event}",
            )
        return np.where(is_satellite, executions, -sent["term"])

    def _find_attempts(self, indices: IntArray) -> IntArray:
        return np.asarray(self._attempts[0].searchsorted(indices) - 1)

    def find_continued_attempts(self) -> set[tuple[int, int, int]]:
        """Return each (epoch, attempt, term) whose plan the same launcher had begun before."""
        continued, begun = set(), set[tuple[int, int]]()
        for _, term, epoch, attempt, _ in self._attempt_rows:
            if term == 0:  # the start of a file
                begun.clear()
            elif (epoch, attempt) in begun:
                continued.add((epoch, attempt, term))
            begun.add((epoch, attempt))
        return continued

    def find_late_messages(self) -> BoolArray:
        """Return, per SENT row, whether the sender's launcher had already begun another attempt."""
        attempts, is_late = self._find_attempts(self.sent["index"]), np.zeros(len(self.sent), bool)
        for name, column in zip(("term", "epoch", "attempt"), self._attempts[1:], strict=False):
            is_late |= self.sent[name] != column[attempts]
        return is_late

    def read_event(self, index: int) -> Any:
        """Return the event at index."""
        file_index = bisect_right(self._file_offsets, index) - 1
        indices = np.array([index - self._file_offsets[file_index]])
        return next(self._files[file_index].read_events(indices))

    def read_timeline(
        self, satellite: int
    ) -> Iterator[tuple[Restart, Iterator[tuple[int, SatelliteEvent]]]]:
        """Yield the events of satellite, file by file, each with its host's epoch at that point."""
        base = satellite * self.event_count
        for file, restart, bounds in zip(
            self._files, self._restarts, pairwise(self._file_offsets), strict=True
        ):
            if file.start.first_satellite <= satellite < file.start.stop_satellite:
                first, stop = self._timeline_keys.searchsorted(np.add(bounds, base))
                indices = self._timeline_keys[first:stop] - base
                epochs = self._attempts[-1][self._find_attempts(indices)].tolist()
                events = file.read_events(indices - bounds[0])
                yield restart, zip(epochs, events, strict=True)

    def _find_gaps(self, host_index: int) -> list[tuple[int, int]]:
        """Return the closed intervals of epochs in which the host's events may be lost."""
        files, gaps, last_epoch = self.hosts.get(host_index), [], 0
        if not files:
            return [] if self.is_single_host else [(0, LAST_EPOCH)]
        if not self.is_single_host and files[0].start.checksum_sums is None:
            gaps.append((0, _find_first_epoch(files)))
        for index, file in enumerate(files):
            last_epoch = file.last_epoch or last_epoch
            next_epoch = _find_first_epoch(files[index + 1 :])
            if not file.is_stopped or self._follows_lost_file(files, index + 1):
                gaps.append((last_epoch, next_epoch))
            elif host_index > 0:  # a later start may never have reached host 0
                gaps.append((last_epoch + 1, next_epoch - 1))
        return gaps

    def _follows_lost_file(self, files: list[HostFile], index: int) -> bool:
        """Whether a start of host 0 may be absent before files[index], as after a restored backup.

        Another host must then have seen that start, or the job must have gone on meanwhile: by an
        epoch, or in a term that no host recorded.
        """
        if self.is_single_host or files[0].start.host_index or not 0 < index < len(files):
            return False
        previous_id, next_id = (file.start.start_id for file in files[index - 1 : index + 1])
        seen_ids = [event.start_id for event in self.list_events(HostZeroSeen)]
        absent_ids = set(seen_ids) - {file.start.start_id for file in files}
        # If the restored host's clock is behind, only the order of these events places the start.
        if any(
            previous_id < start_id
            and (start_id < next_id or (start_id, next_id) in pairwise(seen_ids))
            for start_id in absent_ids
        ):
            return True
        earlier, file = [other for other in files[:index] if other.terms], files[index]
        terms = file.terms or file.acquired_terms
        if not (earlier and terms and files[index - 1].is_stopped):
            return False
        elected = {event.term for event in self.leader_events if isinstance(event, Elected)}
        skipped_terms = set(range(max(earlier[-1].terms) + 1, min(terms) + 1)) - elected
        return bool(skipped_terms) or (file.first_epoch or 0) > (earlier[-1].last_epoch or 0) + 1

    def _build_restart(self, file: HostFile) -> Restart:
        files = self.hosts[file.start.host_index]
        index = next(index for index, other in enumerate(files) if other is file)
        follows_gap = not self.is_single_host and file.start.checksum_sums is None
        for previous, current in pairwise(files):
            if current is file:
                follows_gap = not previous.is_stopped
        is_lost = self._follows_lost_file(files, index)
        precedes_gap = not file.is_stopped or self._follows_lost_file(files, index + 1)
        if file.first_epoch is None and precedes_gap and not (follows_gap or is_lost):
            return Restart(0, False, False)  # the gap, and its epochs, follow this file's events
        return Restart(_find_first_epoch(files[index:]), follows_gap or is_lost, is_lost)

    def has_gap(self, node: int | None, epoch: int) -> bool:
        """Whether events of node in epoch may be lost. A station or None means any host's."""
        is_satellite = node is not None and node < len(self.host_indices)
        hosts = [self.host_indices[node or 0]] if is_satellite else self._gaps
        return any(first <= epoch <= last for host in hosts for first, last in self._gaps[host])

    def has_gap_between(self, first_epoch: int, last_epoch: int) -> bool:
        """Whether events of any host may be lost in one of the epochs of a closed interval."""
        return any(
            max(first, first_epoch) <= min(last, last_epoch)
            for gaps in self._gaps.values()
            for first, last in gaps
        )


def _concatenate_tables(tables: list[RecordArray]) -> RecordArray:
    """NumPy copies structured arrays field by field, which is slower than copying their bytes."""
    return np.concatenate([table.view(np.uint8) for table in tables]).view(tables[0].dtype)


def _find_first_epoch(files: list[HostFile]) -> int:
    return next((file.first_epoch for file in files if file.first_epoch), LAST_EPOCH)
