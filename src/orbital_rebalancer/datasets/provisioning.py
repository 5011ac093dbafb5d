"""Initial tile segments: rendered once into the cache, then linked into each run."""

import errno
import os
import time
from collections.abc import Iterator, Sequence
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from pathlib import Path

import msgspec
import numpy as np
from xxhash import xxh3_64

from orbital_rebalancer.base.arrays import IntArray, RecordArray
from orbital_rebalancer.base.files import publish_file, sync_path
from orbital_rebalancer.base.parallel import map_in_workers
from orbital_rebalancer.datasets.archive import TileArchive as TileArchive
from orbital_rebalancer.datasets.cache import (
    check_free_space,
    lock_entry,
    read_record,
    reserve_space,
    write_record,
)
from orbital_rebalancer.datasets.spec import TileSpec
from orbital_rebalancer.records.tiles import get_stored_checksums

_BYTES_PER_WORKER = 1 << 24
_VERIFIED_BYTES_PER_WORKER = 1 << 27
_VERIFY_BUFFER_BYTES = 1 << 18  # stays in the L2 cache between the copy and the hash
_COPY_BUFFER_BYTES = 1 << 22


@dataclass(frozen=True)
class ProvisioningResult:
    was_cached: bool
    checksum_sums: RecordArray
    """uint64[len(satellites), class_count]: sums of the stored checksums modulo 2**64."""
    wall_s: float


class _Segment(msgspec.Struct, array_like=True):
    """A manifest row. The digest reveals damage that leaves the size and time unchanged."""

    byte_count: int
    mtime_ns: int
    checksum_sums: list[int]
    digest: int


def estimate_provisioning_bytes(spec: TileSpec, label_counts: IntArray) -> int:
    """Return the size of the segments of the satellites whose rows label_counts holds."""
    return int(label_counts.sum()) * spec.record_byte_count


def provision_segments(
    archive: TileArchive, satellites: Sequence[int], destinations: Sequence[Path]
) -> ProvisioningResult:
    """Make each destination a durable, read-only file of that satellite's initial records.

    A destination is a hard link into the cache where possible, so never write to it: replace it.
    Parent directories are created, and existing destinations are replaced. Forks worker processes
    to verify the cached segments and to write the missing ones.
    """
    start_s = time.perf_counter()
    satellites = [int(satellite) for satellite in satellites]
    with lock_entry(archive.fingerprint) as entry:
        manifest = read_record(entry / "manifest.json", dict[int, _Segment]) or {}
        missing = _find_missing_segments(entry, manifest, list(dict.fromkeys(satellites)))
        if missing:
            byte_count = estimate_provisioning_bytes(archive.spec, archive.label_counts[missing])
            reserve_space(entry, byte_count)
            segments = map_in_workers(
                partial(_write_segment, archive, entry), missing, byte_count // _BYTES_PER_WORKER
            )
            manifest.update(zip(missing, segments, strict=True))
            sync_path(entry)
            write_record(entry / "manifest.json", manifest)
        _link_segments([_get_segment_path(entry, index) for index in satellites], destinations)
    sums = np.array([manifest[satellite].checksum_sums for satellite in satellites], np.uint64)
    return ProvisioningResult(
        not missing, sums.reshape(-1, archive.spec.class_count), time.perf_counter() - start_s
    )


def _get_segment_path(entry: Path, satellite: int) -> Path:
    return entry / f"{satellite}.tiles"


def _find_missing_segments(
    entry: Path, manifest: dict[int, _Segment], satellites: list[int]
) -> list[int]:
    """Return the satellites whose cached segment is absent or differs from what was written."""
    byte_count = sum(manifest[index].byte_count for index in satellites if index in manifest)
    results = map_in_workers(
        lambda index: _is_intact(_get_segment_path(entry, index), manifest.get(index)),
        satellites,
        byte_count // _VERIFIED_BYTES_PER_WORKER,
    )
    return [index for index, is_intact in zip(satellites, results, strict=True) if not is_intact]


def _is_intact(path: Path, segment: _Segment | None) -> bool:
    if segment is None:
        return False
    with suppress(OSError), path.open("rb", buffering=0) as file:
        stat = os.fstat(file.fileno())
        if (stat.st_size, stat.st_mtime_ns) == (segment.byte_count, segment.mtime_ns):
            digest, buffer = xxh3_64(), memoryview(bytearray(_VERIFY_BUFFER_BYTES))
            while byte_count := file.readinto(buffer):
                digest.update(buffer[:byte_count])
            return digest.intdigest() == segment.digest
    return False


def _write_segment(archive: TileArchive, entry: Path, satellite: int) -> _Segment:
    checksums = [np.zeros(0, np.uint64)]
    digest = xxh3_64()

    def render_chunks() -> Iterator[memoryview]:
        for records in archive.render_segment(satellite):
            checksums.append(get_stored_checksums(records).copy())
            digest.update(records.data)
            yield records.data

    path = _get_segment_path(entry, satellite)
    publish_file(path, render_chunks())
    by_class = np.split(np.concatenate(checksums), archive.label_counts[satellite].cumsum()[:-1])
    stat = path.stat()
    sums = [int(part.sum()) for part in by_class]
    return _Segment(stat.st_size, stat.st_mtime_ns, sums, digest.intdigest())


def _link_segments(sources: Sequence[Path], destinations: Sequence[Path]) -> None:
    changed_directories = set()
    copies = []
    for source, destination in zip(sources, destinations, strict=True):
        for directory in destination.parents:  # up to the first one that exists already
            changed_directories.add(directory)
            if directory.exists():
                break
        destination.parent.mkdir(parents=True, exist_ok=True)
        destination.unlink(missing_ok=True)
        try:
            os.link(source, destination)
        except OSError as error:
            if error.errno not in (errno.EXDEV, errno.EPERM, errno.EMLINK, errno.ENOTSUP):
                raise
            copies.append((source, destination))
    if copies:
        byte_count = sum(source.stat().st_size for source, _ in copies)
        check_free_space(copies[0][1].parent, byte_count)
        map_in_workers(lambda paths: _copy_file(*paths), copies, byte_count // _BYTES_PER_WORKER)
    for directory in changed_directories:
        sync_path(directory)


def _copy_file(source: Path, destination: Path) -> None:
    with source.open("rb") as file:
        publish_file(destination, iter(partial(file.read, _COPY_BUFFER_BYTES), b""))
