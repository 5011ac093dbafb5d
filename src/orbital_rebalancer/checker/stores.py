"""Reads a satellite's directory and verifies its tiles."""

import os
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import NamedTuple, Protocol

import msgspec
import numpy as np

from orbital_rebalancer.base.arrays import BoolArray, IntArray, Ranges, RecordArray
from orbital_rebalancer.checker.tile_set import TileSet
from orbital_rebalancer.records.codec import build_decoder
from orbital_rebalancer.records.store import (
    FRAME_HEADER,
    JOURNAL_NAME,
    JournalRecord,
    SegmentAdded,
    TilesRemoved,
    find_frames,
    get_segment_name,
)
from orbital_rebalancer.records.tiles import compute_checksums, get_stored_checksums

Piece = tuple[int, int, int]
"""(first, stop, sum of the checksums mod 2^64) of intact tiles of one class."""

_BLOCK_BYTES = 2**18
_DECODER: msgspec.msgpack.Decoder[JournalRecord] = build_decoder(JournalRecord)


class DamageEvidence(NamedTuple):
    """The fields are those of the Recovered event that opening the store would record."""

    journal_byte_count: int
    has_bad_tiles: bool


class StoreFiles(Protocol):
    """A satellite's files."""

    def read_blocks(self, name: str, block_bytes: int) -> Iterator[bytes]:
        """Yield a file in blocks, of which only the last may be short. Nothing if it is absent."""


class MemoryFiles:
    """Files given by name."""

    def __init__(self, files: Mapping[str, bytes]) -> None:
        self._files = files

    def read_blocks(self, name: str, block_bytes: int) -> Iterator[bytes]:
        data = self._files.get(name, b"")
        return (data[start : start + block_bytes] for start in range(0, len(data), block_bytes))


class DirectoryFiles:
    """Files of a real directory."""

    def __init__(self, directory: Path) -> None:
        self._directory = os.fspath(directory)

    def read_blocks(self, name: str, block_bytes: int) -> Iterator[bytes]:
        try:
            descriptor = os.open(f"{self._directory}/{name}", os.O_RDONLY)
        except FileNotFoundError:
            return
        try:
            for start in range(0, os.fstat(descriptor).st_size, block_bytes):
                yield os.pread(descriptor, block_bytes, start)
        finally:
            os.close(descriptor)


def _read_journal(files: StoreFiles) -> tuple[list[JournalRecord], DamageEvidence]:
    data = b"".join(files.read_blocks(JOURNAL_NAME, _BLOCK_BYTES))
    frames = list(find_frames(data))
    records = [_DECODER.decode(data[first + FRAME_HEADER.size : stop]) for first, stop in frames]
    byte_count = frames[-1][1] if frames else 0
    has_bad_frames = byte_count > sum(stop - first for first, stop in frames)
    return records, DamageEvidence(byte_count, has_bad_frames)


def _expand_ranges(firsts: IntArray, sizes: IntArray) -> IntArray:
    return np.asarray(np.repeat(firsts + sizes - sizes.cumsum(), sizes) + np.arange(sizes.sum()))


def _verify_segment(
    files: StoreFiles, segment: int, tile_ids: IntArray, record_byte_count: int
) -> tuple[RecordArray, BoolArray]:
    """Return each record's checksum, and whether it equals the stored one."""
    checksums, is_intact = np.zeros(len(tile_ids), np.uint64), np.zeros(len(tile_ids), bool)
    block_bytes, row = max(_BLOCK_BYTES // record_byte_count, 1) * record_byte_count, 0
    for block in files.read_blocks(get_segment_name(segment), block_bytes):
        count = min(len(block) // record_byte_count, len(tile_ids) - row)
        records = np.frombuffer(block, np.uint8, count * record_byte_count)
        records, rows = records.reshape(count, record_byte_count), slice(row, row + count)
        checksums[rows] = compute_checksums(records, tile_ids[rows])
        is_intact[rows] = checksums[rows] == get_stored_checksums(records)
        row += count
    return checksums, is_intact


def verify_store(
    files: StoreFiles,
    initial_ranges: Ranges,
    record_byte_count: int,
    owned: TileSet | None,
    splits_received: bool = False,
) -> tuple[list[Piece], DamageEvidence]:
    """Return the indexed tiles that are intact. If owned is given, only those in it.

    If splits_received, each received tile is a piece. A class's sum then follows from the pieces
    even if a former owner's retained copies overlap them.
    """
    records, evidence = _read_journal(files)
    superseded = TileSet()
    extents: list[tuple[int, int, int]] = []  # (row among all segments, first, size)
    segments, row, received_row_count = [], 0, 0
    for record in reversed([SegmentAdded(0, 0, initial_ranges), *records]):
        if isinstance(record, SegmentAdded):
            first_row, extent_count = row, len(extents)
            for first, stop in record.ranges:
                live = superseded.find_absent([(first, stop)])
                for low, high in live if owned is None else owned.find_present(live):
                    extents.append((row + low - first, low, high - low))
                row += stop - first
            if len(extents) == extent_count:
                row = first_row
            else:
                received_row_count = row if record.segment else received_row_count
                firsts, stops = np.array(record.ranges).T
                tile_ids = _expand_ranges(firsts, stops - firsts)
                segments.append(_verify_segment(files, record.segment, tile_ids, record_byte_count))
        if isinstance(record, SegmentAdded | TilesRemoved):
            superseded.add(record.ranges)
    if not extents:
        return [], evidence
    checksums, is_intact = (np.concatenate(column) for column in zip(*segments, strict=True))
    first_rows, firsts, sizes = np.array(extents).T
    rows, tile_ids = _expand_ranges(first_rows, sizes), _expand_ranges(firsts, sizes)
    is_intact = is_intact[rows]
    is_first = np.append(True, is_intact[1:] != is_intact[:-1])
    is_first[sizes.cumsum() - sizes] = True
    is_first |= splits_received & (rows < received_row_count)
    starts = np.flatnonzero(is_first)
    stops = tile_ids[starts] + np.diff(starts, append=len(rows))
    columns = (tile_ids[starts], stops, np.add.reduceat(checksums[rows], starts))
    pieces = list(zip(*(column[is_intact[starts]].tolist() for column in columns), strict=True))
    return pieces, evidence if is_intact.all() else evidence._replace(has_bad_tiles=True)
