"""Converts history events to tables, which omit their loads and tile ranges."""

from collections import defaultdict
from collections.abc import Callable, Sequence
from operator import attrgetter
from typing import Any, NamedTuple

import numpy as np

from orbital_rebalancer.checker.tile_set import count_tiles
from orbital_rebalancer.records.arrays import IntArray, Table
from orbital_rebalancer.records.history import Debited, HistoryEvent, SatelliteEvent, Sent, Trained


def _list_fields(names: str, element_type: str) -> list[tuple[str, str]]:
    return [(name, element_type) for name in names.split()]


SENT = np.dtype(
    _list_fields("index source target term epoch attempt kind transfer byte_count", "<i8")
    + _list_fields("start_s end_s bits", "<f8")
)
DEBITED = np.dtype(_list_fields("index satellite epoch attempt admission", "<i8"))
TRAINED = np.dtype(
    _list_fields("index satellite epoch model_version sample_count", "<i8")
    + _list_fields("start_s end_s", "<f8")
    + _list_fields("model_hash checksum", "<u8")
)
STORE_EVENT = np.dtype(_list_fields("index satellite", "<i8"))
"""Any other SatelliteEvent."""

ROW_TYPES = (SENT, DEBITED, TRAINED, STORE_EVENT)
_COMPUTED_FIELDS = {"sample_count": lambda event: count_tiles(event.ranges)}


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
    read_events: Callable[[IntArray], list[Any]]
    """Returns the events at indices that count from the start of the file."""


def _build_table(row_type: np.dtype[Any], events: Sequence[Any], indices: list[int]) -> Table:
    table, selected = np.empty(len(indices), row_type), [events[index] for index in indices]
    table["index"] = indices
    for name in (row_type.names or ())[1:]:
        values = map(_COMPUTED_FIELDS.get(name) or attrgetter(name), selected)
        table[name] = np.fromiter(values, row_type[name], len(indices))
    return table


def _is_overflowing(row_type: np.dtype[Any], event: HistoryEvent) -> bool:
    try:
        _build_table(row_type, [event], [0])
    except OverflowError:
        return True
    return False


def build_block(events: Sequence[HistoryEvent]) -> EventBlock:
    """Sort events by type."""
    by_type: dict[type, list[int]] = defaultdict(list)
    for index, event_type in enumerate(map(type, events)):
        by_type[event_type].append(index)
    groups = [by_type.pop(event_type, []) for event_type in (Sent, Debited, Trained)]
    store_indices: list[int] = []
    host_indices: list[int] = []
    for event_type, indices in by_type.items():
        (store_indices if issubclass(event_type, SatelliteEvent) else host_indices).extend(indices)
    block = EventBlock(len(events), [], [(i, events[i]) for i in sorted(host_indices)], [])
    for row_type, indices in zip(ROW_TYPES, [*groups, store_indices], strict=True):
        try:
            block.tables.append(_build_table(row_type, events, indices))
        except OverflowError:
            overflowing = {i for i in indices if _is_overflowing(row_type, events[i])}
            block.overflow_indices.extend(sorted(overflowing))
            valid_indices = [index for index in indices if index not in overflowing]
            block.tables.append(_build_table(row_type, events, valid_indices))
    return block


def build_memory_file(events: Sequence[HistoryEvent]) -> EventFile:
    """Return the file of events that are held in memory."""
    return EventFile([build_block(events)], lambda indices: [events[i] for i in indices.tolist()])
