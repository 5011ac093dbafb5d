"""Reads a satellite's directory and verifies its tiles."""

import os
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager
from functools import partial
from itertools import chain
from pathlib import Path
from typing import NamedTuple, Protocol

import msgspec
import numpy as np

from orbital_rebalancer.base.arrays import BoolArray, IntArray, Ranges, RecordArray
from orbital_rebalancer.base.sectors import PROCESS_ERROR_NUMBERS, read_descriptor, read_sectors
from orbital_rebalancer.checker.tiles.tile_set import TileSet
from orbital_rebalancer.records.codec import build_decoder
from orbital_rebalancer.records.references import (
    REFERENCE,
    REFERENCE_BYTES,
    build_references,
    compute_digests,
    identify_references,
)
from orbital_rebalancer.records.store import (
    FRAME_HEADER,
    JOURNAL_NAME,
    Compacted,
    JournalRecord,
    SegmentAdded,
    SegmentSalvaged,
    TilesRemoved,
    find_frames,
    get_segment_name,
    is_store_file,
    list_segments,
)
from orbital_rebalancer.records.tiles import CHECKSUM_BYTES, get_stored_checksums, identify_records

Piece = tuple[int, int, int]
"""(first, stop, sum of the checksums mod 2^64) of intact tiles of one class.

In a job with references, the term of each tile is its reference instead of its checksum.
"""

_BLOCK_BYTES = 2**18
_ID_COUNT = 2**31
"""Bounds the ids of a job without initial tiles, which captures them."""
_DECODER: msgspec.msgpack.Decoder[JournalRecord] = build_decoder(JournalRecord)


class DamageEvidence(NamedTuple):
    """The first two fields are those that opening the store would record in Recovered."""

    journal_byte_count: int
    has_bad_tiles: bool
    unindexed_ranges: tuple[tuple[int, int], ...] = ()
    """The intact tiles that are only in segments without a journal record."""


class StoreFiles(Protocol):
    """A satellite's files."""

    def list_sizes(self) -> dict[str, int]:
        """Return the size of each of the store's own files."""

    def read_into(self, name: str, position: int, buffer: memoryview) -> int:
        """The ReadFunction of the file name."""


class MemoryFiles:
    """Files given by name."""

    def __init__(self, files: Mapping[str, bytes]) -> None:
        self._files = files

    def list_sizes(self) -> dict[str, int]:
        return {name: len(data) for name, data in self._files.items()}

    def read_into(self, name: str, position: int, buffer: memoryview) -> int:
        data = self._files[name][position : position + len(buffer)]
        buffer[: len(data)] = data
        return len(data)


class DirectoryFiles:
    """Files of a real directory. What cannot be listed counts as absent, as for its satellite."""

    def __init__(self, directory: Path) -> None:
        self._directory = os.fspath(directory)

    def list_sizes(self) -> dict[str, int]:
        sizes = {}
        with _suppress_damage():
            for name in filter(is_store_file, os.listdir(self._directory)):
                with _suppress_damage(), open(f"{self._directory}/{name}", "rb", 0) as file:
                    sizes[name] = os.fstat(file.fileno()).st_size
        return sizes

    def read_into(self, name: str, position: int, buffer: memoryview) -> int:
        descriptor = os.open(f"{self._directory}/{name}", os.O_RDONLY)
        try:
            return read_descriptor(descriptor, position, buffer)
        finally:
            os.close(descriptor)


@contextmanager
def _suppress_damage() -> Iterator[None]:
    try:
        yield
    except OSError as error:
        if error.errno in PROCESS_ERROR_NUMBERS or isinstance(error, PermissionError):
            raise


def _read_journal(files: StoreFiles, size: int) -> tuple[list[JournalRecord], DamageEvidence]:
    buffer = bytearray(size)
    read = partial(files.read_into, JOURNAL_NAME)
    has_errors = size > 0 and read_sectors(read, 0, memoryview(buffer)).has_errors
    data = bytes(buffer)
    frames = list(find_frames(data))
    records = [_DECODER.decode(data[first + FRAME_HEADER.size : stop]) for first, stop in frames]
    byte_count = frames[-1][1] if frames else 0
    has_bad_frames = byte_count > sum(stop - first for first, stop in frames)
    if records and isinstance(records[0], Compacted):
        byte_count += records[0].count_removed_bytes(frames[0][1])
    return records, DamageEvidence(byte_count, has_bad_frames or has_errors)


def _read_segment(
    files: StoreFiles, segment: int, byte_count: int, record_byte_count: int, has_references: bool
) -> tuple[IntArray, RecordArray]:
    """Return each record's tile id, which is -1 if it is corrupt or unreadable, and Piece term."""
    count, step = byte_count // record_byte_count, max(_BLOCK_BYTES // record_byte_count, 1)
    tile_ids, checksums = np.full(count, -1), np.zeros(count, np.uint64)
    read = partial(files.read_into, get_segment_name(segment))
    buffer = np.empty((min(step, count), record_byte_count), np.uint8)
    for start in range(0, count, step):
        target = buffer[: count - start].reshape(-1).data
        result = read_sectors(read, start * record_byte_count, target)
        records = buffer[: result.byte_count // record_byte_count]
        rows = slice(start, start + len(records))
        tile_ids[rows] = identify_records(records)
        if has_references:
            digests = compute_digests(records[:, :-CHECKSUM_BYTES])
            checksums[rows] = build_references(tile_ids[rows], digests)
        else:
            checksums[rows] = get_stored_checksums(records)
    return tile_ids, checksums


def _verify_references(
    files: StoreFiles,
    byte_count: int,
    selected: list[tuple[int, int, int]],
    class_offsets: Sequence[int],
) -> tuple[list[Piece], bool]:
    """Return the intact pieces of the (position, first, count) rows, and whether that is all."""
    references = np.zeros(max(position + count for position, _, count in selected), REFERENCE)
    read = partial(files.read_into, get_segment_name(0))
    if buffer := references.data.cast("B")[:byte_count]:
        references[read_sectors(read, 0, buffer).byte_count // REFERENCE_BYTES :] = 0
    tile_ids, pieces, is_whole = identify_references(references), [], True
    for position, first, count in selected:
        rows, expected = slice(position, position + count), np.arange(first, first + count)
        is_intact = tile_ids[rows] == expected
        is_one_class = first + count <= class_offsets[bisect_right(class_offsets, first)]
        if is_one_class and is_intact.all():
            pieces.append((first, first + count, int(references[rows].sum())))
            continue
        is_whole &= bool(is_intact.all())
        if len(intact := expected[is_intact]):
            is_first = np.isin(intact, class_offsets)
            pieces += _build_pieces(intact, references[rows][is_intact], is_first)
    return pieces, is_whole


def _list_extents(records: list[JournalRecord]) -> dict[int, list[tuple[int, int, int]]]:
    """Return (position, first, stop) of the indexed tiles of each segment that records name."""
    superseded = TileSet()
    extents: dict[int, list[tuple[int, int, int]]] = defaultdict(list)
    for record in reversed(records):
        if isinstance(record, SegmentAdded):
            rows = extents[record.segment]
            for first, stop, position in record.list_extents():
                live = superseded.find_absent([(first, stop)])
                rows += [(position + low - first, low, high) for low, high in live]
        if isinstance(record, SegmentAdded | TilesRemoved):
            superseded.add(record.ranges)
    return extents


def _build_pieces(tile_ids: IntArray, checksums: RecordArray, is_first: BoolArray) -> list[Piece]:
    """Join the consecutive tiles. A piece also begins wherever is_first is set."""
    starts = np.flatnonzero(is_first | (np.diff(tile_ids, prepend=-2) != 1))
    stops = tile_ids[starts] + np.diff(starts, append=len(tile_ids))
    columns = (tile_ids[starts], stops, np.add.reduceat(checksums, starts))
    return list(zip(*(column.tolist() for column in columns), strict=True))


def _expand_ranges(firsts: IntArray, sizes: IntArray) -> IntArray:
    return np.asarray(np.repeat(firsts + sizes - sizes.cumsum(), sizes) + np.arange(sizes.sum()))


class StoreFormat(NamedTuple):
    """How a job's stores hold their tiles."""

    record_byte_count: int
    has_references: bool = False
    """If so, segment 0 holds references instead of the initial tiles."""


def verify_store(
    files: StoreFiles,
    initial_ranges: Ranges,
    class_offsets: Sequence[int],
    store_format: StoreFormat,
    owned: TileSet | None,
    splits_received: bool = False,
) -> tuple[list[Piece], DamageEvidence]:
    """Return the unreleased tiles that are intact. If owned is given, only those in it.

    These are the indexed tiles, and those of the segments that the journal does not name.
    If splits_received, each received tile is a piece. A class's sum then follows from the pieces
    even if a former owner's retained copies overlap them.
    """
    record_byte_count, has_references = store_format
    sizes = files.list_sizes()
    records, evidence = _read_journal(files, sizes.get(JOURNAL_NAME, 0))
    extents = _list_extents([SegmentAdded(0, 0, initial_ranges), *records])
    selection = owned or TileSet([(0, class_offsets[-1] or _ID_COUNT)])
    salvaged = {item.source: item.tiles for item in records if isinstance(item, SegmentSalvaged)}
    pieces: list[Piece] = []
    unindexed = TileSet()
    for segment in [*extents, *(key for key in list_segments(sizes) if key not in extents)]:
        selected = [
            (position + low - first, low, high - low)
            for position, first, stop in extents.get(segment, ())
            for low, high in selection.find_present([(first, stop)])
        ]
        if segment in extents and not selected:
            continue
        byte_count = sizes.get(get_segment_name(segment), 0)
        if has_references and segment == 0:
            added, is_whole = _verify_references(files, byte_count, selected, class_offsets)
            pieces += added
            evidence = evidence if is_whole else evidence._replace(has_bad_tiles=True)
            continue
        tile_ids, checksums = _read_segment(
            files, segment, byte_count, record_byte_count, has_references
        )
        if selected:
            positions, firsts, counts = np.array(selected).T
            rows, expected = _expand_ranges(positions, counts), _expand_ranges(firsts, counts)
            is_intact = np.append(tile_ids, -1).take(rows, mode="clip") == expected
            evidence = evidence if is_intact.all() else evidence._replace(has_bad_tiles=True)
            rows = rows[is_intact]
        else:
            unique_ids, rows = np.unique(tile_ids, return_index=True)
            indexed = TileSet(extent[1:] for extent in chain.from_iterable(extents.values()))
            skipped = TileSet(piece[:2] for piece in pieces)
            skipped.add(indexed.find_absent(salvaged.get(segment, ())))
            new = skipped.find_absent(selection.list_ranges())
            rows = rows[np.ravel(new).searchsorted(unique_ids, "right") % 2 == 1]
        if len(rows):
            is_first = np.isin(tile_ids[rows], class_offsets) | (splits_received and segment > 0)
            pieces += (added := _build_pieces(tile_ids[rows], checksums[rows], is_first))
            if not selected:
                unindexed.add(piece[:2] for piece in added)
    return pieces, evidence._replace(unindexed_ranges=tuple(unindexed.list_ranges()))
