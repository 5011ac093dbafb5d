"""Joins the history's files, and finds the epochs whose evidence may be lost."""

import sys
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from itertools import chain, pairwise
from typing import Any, NamedTuple, TypeVar

import numpy as np
from msgspec.structs import replace

from orbital_rebalancer.base.arrays import BoolArray, IntArray, RecordArray
from orbital_rebalancer.base.spool import Spool, SpooledTable
from orbital_rebalancer.checker.findings import Findings
from orbital_rebalancer.checker.history.event_tables import (
    DEBITED,
    SENT,
    TRAINED,
    EventBlock,
    EventFile,
)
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
TIMELINE = np.dtype([("index", "q"), ("location", "q", 2)])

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

    An event's index counts through all files. The tables, which grow with the satellites times the
    rounds, are in spool.
    """

    def __init__(
        self, files: Iterable[EventFile], satellite_count: int, spool: Spool, findings: Findings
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
        self.process_faults: list[tuple[int, HostStarted, FaultInjected]] = []
        """Each fault that stops a process, after its event's index and the start of its file."""
        self.load_debit_indices: list[int] = []
        """Of list_events(LoadDebited)."""
        self._satellite_count = satellite_count
        self._findings = findings
        self._files: list[HostFile] = []
        self._file_offsets = [0]
        """The index of each file's first event, and then event_count."""
        self._attempt_rows: list[tuple[int, int, int, int, int]] = []
        """(index, term, epoch, attempt, the host's epoch) per file start and EpochStarted."""
        self._spool = spool
        self._blocks: list[tuple[int, IntArray, Callable[[IntArray], Iterator[Any]]]] = []
        """The index of each block's first event, its locations, and its file's read_events."""
        self.sent = SpooledTable(spool, SENT)
        """By the epoch of the plan that reserved the hop."""
        self.debits, self.trainings = SpooledTable(spool, DEBITED), SpooledTable(spool, TRAINED)
        """By epoch."""
        self._timeline = SpooledTable(spool, TIMELINE)
        """By satellite."""
        self.sent_tags: set[tuple[int, int, int]] = set()
        """(epoch, attempt, term) of the SENT rows."""
        for file in files:
            self._add_file(file)
        for table in self.sent, self.debits, self.trainings, self._timeline:
            table.flush_rows()
        self._attempts = np.array(self._attempt_rows, np.int64).reshape(-1, 5).T.copy()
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

    def _add_file(self, file: EventFile) -> None:
        """Append the file's rows to the tables, and apply the events of its launcher."""
        report, first = self._findings.add_violation, self.event_count
        blocks = (block for block in file.blocks if block.event_count)
        if (first_block := next(blocks, None)) is None:
            return  # the launcher died between creating the file and its first write
        (start,) = file.read_events(first_block.locations[:1])
        if not isinstance(start, HostStarted) or start.stop_satellite > self._satellite_count:
            report("history-malformed", f"a history file starts with {start}")
            return
        require_known_version(start.format_version, "history")
        host_events, epoch_marks = [], []
        latest_debits = np.zeros(self._satellite_count + 1, DEBITED)  # the last stands for none
        latest_debits["index"] = -LAST_EPOCH
        for block in chain([first_block], blocks):
            offset = self.event_count
            self.event_count += block.event_count
            self._blocks.append(
                (offset, self._spool.store_array(block.locations), file.read_events)
            )
            host_events += [(offset + index, event) for index, event in block.host_events]
            sent, debits, trainings = self._select_own_rows(block, start, offset)
            self._match_debits(sent, debits, trainings, latest_debits)
            self.sent.append_rows(sent, sent["epoch"] - sent["plan_age"])
            self.debits.append_rows(debits, debits["epoch"])
            self.trainings.append_rows(trainings, trainings["epoch"])
            is_first = np.ones(len(sent), bool)
            is_first[1:] = np.diff(sent["epoch"]) | np.diff(sent["attempt"]) | np.diff(sent["term"])
            self.sent_tags.update(sent[is_first][["epoch", "attempt", "term"]].tolist())
            epoch_marks += debits[["index", "epoch"]][np.flatnonzero(debits["epoch"])[:1]].tolist()
        tag, epoch = (0, 0, 0), 0
        self._attempt_rows.append((first, *tag, epoch))
        for index, event in host_events[1:]:
            if isinstance(event, FaultEvent):
                self.fault_events[start.host_index].append(event)
            elif isinstance(event, LoadDebited):
                self.load_debit_indices.append(index)
            if isinstance(event, EpochStarted):
                attempt = tag[2] + 1 if tag[:2] == (event.term, event.epoch) else 0
                tag, epoch = (event.term, event.epoch, attempt), max(epoch, event.epoch)
                self._attempt_rows.append((index, *tag, epoch))
                epoch_marks.append((index, epoch))
            elif isinstance(event, FaultInjected):
                self._events_by_type[FaultInjected].append(event)
                self.fault_ids[start.host_index].add(event.fault_id)
                if event.kind in PROCESS_FAULT_KINDS:
                    self.process_faults.append((index, start, event))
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

    def _select_own_rows(
        self, block: EventBlock, start: HostStarted, offset: int
    ) -> list[RecordArray]:
        """Return the SENT, DEBITED and TRAINED rows of block, and extend the timeline."""
        tables, invalid_indices = [block.tables[0]], list(block.overflow_indices)
        tables[0]["index"] += offset
        for rows in block.tables[1:]:
            satellites = rows["satellite"]
            is_own = (satellites >= start.first_satellite) & (satellites < start.stop_satellite)
            invalid_indices += rows["index"][~is_own].tolist()
            rows = rows if is_own.all() else rows[is_own]
            timeline = np.empty(len(rows), TIMELINE)
            timeline["location"] = block.locations[rows["index"]]
            rows["index"] += offset
            timeline["index"] = rows["index"]
            self._timeline.append_rows(timeline, rows["satellite"].copy())
            tables.append(rows)
        for index in sorted(invalid_indices):
            message = f"host {start.host_index} recorded {self.read_event(offset + index)}"
            self._findings.add_violation("history-malformed", message)
        return tables[:3]

    def _check_load_debits(self, events: Iterable[HistoryEvent]) -> None:
        """Report the parcels and standbys' steps of one file that precede their debit."""
        debits = set()
        for event in events:
            if type(event) is LoadDebited:
                debits.add((event.satellite, event.key.partition(" at ")[0]))
            if type(event) is ParcelSent and event.source < self._satellite_count:
                satellite, key = event.source, f"send {event.key}"
            elif type(event) is StepRepeated:
                satellite, key = event.satellite, f"step {event.epoch}"
            else:
                continue
            if (satellite, key) not in debits:
                message = f"satellite {satellite} has no debit before {event}"
                self._findings.add_violation("action-before-debit", message)

    def _match_debits(
        self, sent: RecordArray, debits: RecordArray, trainings: RecordArray, latest: RecordArray
    ) -> None:
        """Set the executions of a block, and report the actions whose latest debit is another's.

        latest has each satellite's last debit in the earlier blocks of the file, and is updated.
        """
        debits = debits.take(debits["satellite"].argsort(kind="stable"))
        keys = debits["satellite"] * self.event_count + debits["index"]

        def match_debits(
            rows: RecordArray, node_column: str, attempts: IntArray | int
        ) -> tuple[IntArray, BoolArray]:
            nodes = rows[node_column].clip(-1, self._satellite_count)
            matches = latest.take(nodes)
            positions = keys.searchsorted(nodes * self.event_count + rows["index"]) - 1
            found = np.flatnonzero(positions >= 0)
            found = found[debits["satellite"][positions[found]] == nodes[found]]
            matches.put(found, debits.take(positions[found]))
            is_other = (matches["epoch"] != rows["epoch"]) | (matches["attempt"] != attempts)
            return matches["index"], is_other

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
        sent["execution"] = np.where(is_satellite, executions, -sent["term"])
        lasts = debits[(np.diff(debits["satellite"], append=-1) != 0) & (debits["satellite"] >= 0)]
        latest[lasts["satellite"]] = lasts

    def find_files(self, indices: IntArray) -> IntArray:
        """Return the number of the file that has each event of indices."""
        return np.asarray(np.searchsorted(self._file_offsets, indices, "right") - 1)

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

    def find_late_messages(self, sent: RecordArray) -> BoolArray:
        """Return, per SENT row, whether the sender's launcher had already begun another attempt."""
        attempts, is_late = self._find_attempts(sent["index"]), np.zeros(len(sent), bool)
        for name, column in zip(("term", "epoch", "attempt"), self._attempts[1:], strict=False):
            is_late |= sent[name] != column[attempts]
        return is_late

    def read_event(self, index: int) -> Any:
        """Return the event at index."""
        position = bisect_right(self._blocks, index, key=lambda block: block[0]) - 1
        offset, locations, read_events = self._blocks[position]
        return next(read_events(locations[index - offset :][:1]))

    def read_timeline(
        self, satellite: int
    ) -> Iterator[tuple[Restart, Iterator[tuple[int, SatelliteEvent]]]]:
        """Yield the events of satellite, file by file, each with its host's epoch at that point."""
        rows = self._timeline.select_key(satellite)
        rows = rows.take(rows["index"].argsort())
        for file, restart, bounds in zip(
            self._files, self._restarts, pairwise(self._file_offsets), strict=True
        ):
            if file.start.first_satellite <= satellite < file.start.stop_satellite:
                own_rows = rows[slice(*rows["index"].searchsorted(bounds))]
                epochs = self._attempts[-1][self._find_attempts(own_rows["index"])].tolist()
                events = file.read_events(own_rows["location"])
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


def _find_first_epoch(files: list[HostFile]) -> int:
    return next((file.first_epoch for file in files if file.first_epoch), LAST_EPOCH)
