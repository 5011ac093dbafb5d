"""Converts history events to tables, which omit their loads and tile ranges."""

from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import Any, NamedTuple

import numpy as np
from msgspec.structs import astuple

from orbital_rebalancer.checker.tile_set import count_tiles
from orbital_rebalancer.records.arrays import IntArray, Table
from orbital_rebalancer.records.history import Debited, HistoryEvent, SatelliteEvent, Sent, Trained


def _list_fields(names: str, element_type: str) -> list[tuple[str, str]]:
    return [(name, element_type) for name in names.split()]


SENT = np.dtype(
    _list_fields("index source target term epoch attempt kind transfer", "<i8")
    + _list_fields("start_s end_s bits", "<f8")
    + _list_fields("byte_count", "<i8")
)
DEBITED = np.dtype(_list_fields("index satellite epoch attempt admission", "<i8"))
TRAINED = np.dtype(
    _list_fields("index satellite epoch", "<i8")
    + _list_fields("start_s end_s", "<f8")
    + _list_fields("sample_count model_version", "<i8")
    + _list_fields("model_hash checksum", "<u8")
)
STORE_EVENT = np.dtype(_list_fields("index satellite", "<i8"))
"""Any other SatelliteEvent."""

ROW_TYPES = (SENT, DEBITED, TRAINED, STORE_EVENT)


class EventBlock(NamedTuple):
    """Consecutive events of one file. An event's index counts from the start of the block."""

    event_count: int
    tables: list[Table]
    """SENT, DEBITED, TRAINED and STORE_EVENT rows."""
    host_events: list[tuple[int, HistoryEvent]]
    """The events of launchers and leaders, with their indices."""
    overflow_indices: list[int]
    """Events that have no row, because a value does not fit its column."""


class EventFile(NamedTuple):
    """One history file."""

    blocks: Sequence[EventBlock]
    read_events: Callable[[IntArray], Iterator[Any]]
    """Yields the events at indices that count from the start of the file."""


def _build_table(rows: list[Any], row_type: np.dtype[Any], overflow_indices: list[int]) -> Table:
    try:
        return np.array(rows, row_type)
    except OverflowError:
        if len(rows) == 1:
            overflow_indices.append(rows[0][0])
            return np.empty(0, row_type)
        return np.concatenate([_build_table([row], row_type, overflow_indices) for row in rows])


def build_block(events: Iterable[HistoryEvent]) -> EventBlock:
    """Consume events one at a time. Decoding into a list first takes twice as long."""
    groups: list[list[Any]] = [[] for _ in ROW_TYPES]
    sent, debits, trainings, store_events = groups
    host_events, index = [], -1
    for index, event in enumerate(events):
        if type(event) is Sent:
            sent.append((index, *astuple(event)))
        elif type(event) is Debited:
            debits.append((index, event.satellite, event.epoch, event.attempt, event.admission))
        elif type(event) is Trained:
            satellite, epoch, start_s, end_s, ranges, *rest = astuple(event)
            trainings.append((index, satellite, epoch, start_s, end_s, count_tiles(ranges), *rest))
        elif isinstance(event, SatelliteEvent):
            store_events.append((index, event.satellite))
        else:
            host_events.append((index, event))
    block = EventBlock(index + 1, [], host_events, [])
    for rows, row_type in zip(groups, ROW_TYPES, strict=True):
        block.tables.append(_build_table(rows, row_type, block.overflow_indices))
    return block


def build_memory_file(events: Sequence[HistoryEvent]) -> EventFile:
    """Return the file of events that are held in memory."""
    return EventFile([build_block(events)], lambda indices: (events[i] for i in indices.tolist()))
