"""Reads stores, sums, gauges and histories for the fault audit, without the product's readers."""

import struct
import zlib
from collections.abc import Iterable, Iterator
from contextlib import suppress
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
from xxhash import xxh3_64_digest

from orbital_rebalancer.records.arrays import CONTACT

Events = dict[str, list[dict[str, Any]]]
"""The history by event name."""


def compute_keys(count: int) -> Any:
    """Return SplitMix64(i) | 1 for each i below count."""
    state = np.arange(count, dtype=np.uint64) + np.uint64(0x9E3779B97F4A7C15)
    for shift, factor in (30, 0xBF58476D1CE4E5B9), (27, 0x94D049BB133111EB):
        state = (state ^ (state >> shift)) * np.uint64(factor)
    return state ^ (state >> 31) | np.uint64(1)


def list_ids(ranges: Iterable[Any]) -> Any:
    return np.concatenate([np.empty(0, np.int64), *(np.arange(*bounds) for bounds in ranges)])


def read_file(path: Path) -> bytes:
    """Return no bytes if path is absent."""
    with suppress(FileNotFoundError):
        return path.read_bytes()
    return b""


def decode_events(data: bytes) -> list[dict[str, Any]]:
    """Return the complete lines of a part of a history file."""
    events = []
    for line in data.splitlines():
        with suppress(msgspec.DecodeError):
            events.append(msgspec.json.decode(line, type=dict))
    return events


def compute_sum_checksum(tensors: dict[str, Any]) -> int:
    term_count, count, value_bits = tensors["header"].tolist()
    byte_count, bit_count = divmod(value_bits + (term_count - 1).bit_length(), 8)
    whole, rest = np.split(tensors["packed"], [byte_count * count])
    bits = np.unpackbits(rest.reshape(bit_count, -(-count // 8)), axis=1, count=count)
    values = 256 ** np.arange(byte_count) @ whole.reshape(byte_count, count)
    values += (2 ** np.arange(bit_count) @ bits) << 8 * byte_count
    vector = np.concatenate([tensors["exact"], values]).view(np.uint64)
    return int(vector @ compute_keys(len(vector)))


def get_row_size(path: Path, record_size: int) -> int:
    """Return the bytes per tile in a segment. The first one holds references."""
    return 8 if path.name == "segment-0.tiles" else record_size


def read_records(path: Path, size: int) -> Any:
    """Return a segment's references, or its records of size bytes, as rows of 64-bit words."""
    data, size = read_file(path), get_row_size(path, size)
    return np.frombuffer(data[: len(data) // size * size], "<u8").reshape(-1, size // 8)


def identify_records(words: Any) -> Any:
    """Return the id that each row's checksum implies. That of a corrupt record is arbitrary."""
    if words.shape[1] == 1:
        digests, checks = words[:, 0] % 2**32, words[:, 0] >> 32
        id_terms = checks * pow(0x9E3779B1, -1, 2**32) - digests * 0x85EBCA6B
        return (id_terms % 2**32).view(np.int64) - 1
    keys, pixels = compute_keys(words.shape[1]), words[:, :-1]
    id_terms = words[:, -1] - (pixels ^ (pixels >> 29)) @ keys[1:]
    return (id_terms * np.uint64(pow(int(keys[0]), -1, 2**64))).view(np.int64) - 1


def verify_records(words: Any, ids: Any) -> Any:
    """Return whether each row of words is an intact record of its tile in ids."""
    return identify_records(words) == ids


def read_store(
    directory: Path, initial_ids: Any, size: int, tile_count: int, includes_unindexed: bool
) -> tuple[Any, Any]:
    """Return the ids and pixel digests of the intact tiles that the journal in directory indexes.

    If includes_unindexed, add the unreleased tiles of the segments that the journal does not name.
    """
    changes = [(initial_ids, np.zeros_like(initial_ids), np.arange(len(initial_ids)))]
    indexed_names, salvaged = {"segment-0.tiles"}, {}
    for record in iterate_journal(read_file(directory / "journal-v1")):
        indexed_names.add(f"segment-{record.get('segment')}.tiles")
        if record["type"] == "salvaged":
            salvaged[f"segment-{record['source']}.tiles"] = record["tiles"]
        ids = list_ids(record.get("ranges", ()))
        changes.append((ids, np.full(len(ids), record.get("segment", -1)), np.arange(len(ids))))
    rows = np.concatenate(changes, axis=1)[:, ::-1]
    ids, segments, positions = rows[:, np.unique(rows[0], return_index=True)[1]]
    intact = [(list_ids(()), list_ids(()))]
    for segment in set(segments.tolist()) - {-1}:
        words = read_records(directory / f"segment-{segment}.tiles", size)
        is_stored = (segments == segment) & (positions < len(words))
        words = words[positions[is_stored]]
        words = words[verify_records(words, ids[is_stored])]
        intact.append((identify_records(words), compute_digests(words)))
    for path in directory.glob("segment-*.tiles"):
        if includes_unindexed and path.name not in indexed_names:
            released_ids = np.setdiff1d(list_ids(salvaged.get(path.name, ())), ids[segments >= 0])
            found_ids = identify_records(words := read_records(path, size))
            is_held = (found_ids >= 0) & (found_ids < tile_count)
            is_held &= ~np.isin(found_ids, released_ids)
            intact.append((found_ids[is_held], compute_digests(words[is_held])))
    held_ids, digests = np.concatenate(intact, axis=1)
    return held_ids, digests


def iterate_journal(journal: bytes) -> Iterator[dict[str, Any]]:
    """Yield the record of each valid frame."""
    offset = 0
    while offset + 8 <= len(journal):
        length, checksum = struct.unpack_from("<II", journal, offset)
        payload = memoryview(journal)[offset + 8 : offset + 8 + length]
        is_valid = 0 < length == len(payload) and zlib.crc32(payload) == checksum
        offset += 8 + length if is_valid else 1
        if is_valid:
            yield msgspec.msgpack.decode(payload)


def compute_digests(words: Any) -> Any:
    """Return the 32-bit digest of each row's pixels, or the one that a reference states."""
    if words.shape[1] == 1:
        return (words[:, 0] % 2**32).view(np.int64)
    pixels = np.ascontiguousarray(words[:, :-1]).view(np.uint8)
    return (pixels @ compute_keys(pixels.shape[1]).astype(np.uint32)).astype(np.int64)


def read_history(host_directories: list[Path]) -> Iterator[dict[str, Any]]:
    """Yield the events of all hosts. A host's own file replaces host 0's copy."""
    paths = {path.name: path for host in host_directories for path in host.glob("history/*.jsonl")}
    for name in sorted(paths):
        yield from decode_events(paths[name].read_bytes())


def read_gauges(host_directory: Path) -> dict[int, tuple[float, float] | None]:
    """Return (time_s, level_wh) for each satellite of the host, or None if its CRC is wrong."""
    slots = struct.iter_unpack("<508sI", read_file(host_directory / "gauges"))
    return {
        index: struct.unpack_from("<x2d", data) if zlib.crc32(data) == checksum else None
        for index, (data, checksum) in enumerate(slots)
        if any(data)
    }


def read_stored_captures(host_directory: Path) -> Any:
    """Return the ids that the intact files in cameras/ list as stored."""
    ranges = []
    for data in map(read_file, host_directory.glob("cameras/[0-9]*")):
        if data[:8] == xxh3_64_digest(data[8:]):
            ranges += msgspec.msgpack.decode(data[8:])[0]
    return list_ids(ranges)


def read_contacts(host_directory: Path) -> Any:
    return np.frombuffer(read_file(host_directory / "contacts-v2.bin"), CONTACT)
