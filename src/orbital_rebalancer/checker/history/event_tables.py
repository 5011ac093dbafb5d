"""Converts history events to tables, which omit their loads and tile ranges."""

import struct
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import Any, NamedTuple

import numpy as np
from msgspec.structs import astuple

from orbital_rebalancer.base.arrays import IntArray, RecordArray
from orbital_rebalancer.checker.tiles.tile_set import count_tiles
from orbital_rebalancer.records.history import (
    Debited,
    HistoryEvent,
    LoadDebited,
    SatelliteEvent,
    Sent,
    StepRepeated,
    Trained,
)


def _list_fields(names: str, element_type: str) -> list[tuple[str, str]]:
    return [(name, element_type) for name in names.split()]


SENT = np.dtype(
    _list_fields("index source target term epoch attempt kind transfer", "q")
    + _list_fields("start_s end_s bits", "d")
    + _list_fields("byte_count tensor_byte_count plan_age execution", "q")
)
"""execution is the index of the sender's latest debit, or -term for a station. History sets it."""
DEBITED = np.dtype(_list_fields("index satellite epoch attempt admission", "q"))
TRAINED = np.dtype(
    _list_fields("index satellite epoch", "q")
    + _list_fields("start_s end_s", "d")
    + _list_fields("sample_count model_version", "q")
    + _list_fields("model_hash checksum", "Q")
)
STORE_EVENT = np.dtype(_list_fields("index satellite", "q"))
"""Any other SatelliteEvent."""

ROW_TYPES = (SENT, DEBITED, TRAINED, STORE_EVENT)


class EventBlock(NamedTuple):
    """Consecutive events of one file. An event's index counts from the start of the block."""

    event_count: int
    tables: list[RecordArray]
    """SENT, DEBITED, TRAINED and STORE_EVENT rows."""
    host_events: list[tuple[int, HistoryEvent]]
    """The events of launchers, leaders, standbys and bundles, with their indices."""
    overflow_indices: list[int]
    """Events that have no row, because a value does not fit its column."""
    locations: IntArray
    """Per event, the two integers with which EventFile.read_events finds it."""


class EventFile(NamedTuple):
    """One history file."""

    blocks: Iterable[EventBlock]
    """Must be consumed before the next file."""
    read_events: Callable[[IntArray], Iterator[Any]]
    """Yields the events at rows of EventBlock.locations."""


def _build_packer(row_type: np.dtype[Any]) -> Callable[..., bytes]:
    return struct.Struct("".join(row_type[name].char for name in row_type.names or ())).pack


def build_block(events: Iterable[HistoryEvent], locations: Sequence[int]) -> EventBlock:
    """Consume events one at a time, so that they stay in the CPU cache. They may fill locations."""
    buffers = [bytearray() for _ in ROW_TYPES]
    sent, debits, trainings, store_events = buffers
    pack_sent, pack_debit, pack_training, pack_store_event = map(_build_packer, ROW_TYPES)
    host_events: list[tuple[int, HistoryEvent]] = []
    overflow_indices, index = [], -1
    for index, event in enumerate(events):
        try:
            if type(event) is Sent:
                sent += pack_sent(index, *astuple(event), 0)
            elif type(event) is Debited:
                debits += pack_debit(
                    index, event.satellite, event.epoch, event.attempt, event.admission
                )
            elif type(event) is Trained:
                satellite, epoch, start_s, end_s, ranges, *rest = astuple(event)
                trainings += pack_training(
                    index, satellite, epoch, start_s, end_s, count_tiles(ranges), *rest
                )
            elif isinstance(event, SatelliteEvent):
                store_events += pack_store_event(index, event.satellite)
                if isinstance(event, StepRepeated | LoadDebited):
                    host_events.append((index, event))
            else:
                host_events.append((index, event))
        except struct.error:
            overflow_indices.append(index)
    tables = [np.frombuffer(*pair) for pair in zip(buffers, ROW_TYPES, strict=True)]
    pairs = np.array(locations, np.int64).reshape(-1, 2)
    return EventBlock(index + 1, tables, host_events, overflow_indices, pairs)


def build_memory_file(events: Sequence[HistoryEvent]) -> EventFile:
    """Return the file of events that are held in memory."""
    block = build_block(events, np.arange(len(events)).repeat(2).tolist())
    return EventFile([block], lambda rows: (events[index] for index in rows[:, 0].tolist()))
