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

from orbital_rebalancer.base.arrays import IntArray, RecordArray
from orbital_rebalancer.base.files import publish_file, sync_path
from orbital_rebalancer.base.parallel import map_in_workers
from orbital_rebalancer.datasets.archive import TileArchive as TileArchive
from orbital_rebalancer.datasets.cache import check_free_space, lock_entry, reserve_space
from orbital_rebalancer.datasets.spec import TileSpec
from orbital_rebalancer.records.tiles import get_stored_checksums

_BYTES_PER_WORKER = 1 << 24
_COPY_BUFFER_BYTES = 1 << 22


@dataclass(frozen=True)
class ProvisioningResult:
    was_cached: bool
    checksum_sums: RecordArray
    """uint64[len(satellites), class_count]: sums of the stored checksums modulo 2**64."""
    wall_s: float


class _Segment(msgspec.Struct, array_like=True):
    """A manifest row. The size and time reveal a write through one of the segment's hard links."""

    byte_count: int
    mtime_ns: int
    checksum_sums: list[int]


def estimate_provisioning_bytes(spec: TileSpec, label_counts: IntArray) -> int:
    """Return the size of the segments of the satellites whose rows label_counts holds."""
    return int(label_counts.sum()) * spec.record_byte_count


def provision_segments(
    archive: TileArchive, satellites: Sequence[int], destinations: Sequence[Path]
) -> ProvisioningResult:
    """Make each destination a durable, read-only file of that satellite's initial records.

    A destination is a hard link into the cache where possible, so never write to it: replace it.
    Parent directories are created, and existing destinations are replaced. Forks worker processes
    if segments are missing from the cache.
    """
    start_s = time.perf_counter()
    satellites = [int(satellite) for satellite in satellites]
    with lock_entry(archive.fingerprint) as entry:
        manifest = _read_manifest(entry)
        missing = [
            satellite
            for satellite in dict.fromkeys(satellites)
            if not _is_intact(_get_segment_path(entry, satellite), manifest.get(satellite))
        ]
        if missing:
            byte_count = estimate_provisioning_bytes(archive.spec, archive.label_counts[missing])
            reserve_space(entry, byte_count)
            segments = map_in_workers(
                partial(_write_segment, archive, entry), missing, byte_count // _BYTES_PER_WORKER
            )
            manifest.update(zip(missing, segments, strict=True))
            sync_path(entry)
            publish_file(entry / "manifest.json", [msgspec.json.encode(manifest)])
        _link_segments([_get_segment_path(entry, index) for index in satellites], destinations)
    sums = np.array([manifest[satellite].checksum_sums for satellite in satellites], np.uint64)
    return ProvisioningResult(
        not missing, sums.reshape(-1, archive.spec.class_count), time.perf_counter() - start_s
    )


def _get_segment_path(entry: Path, satellite: int) -> Path:
    return entry / f"{satellite}.tiles"


def _read_manifest(entry: Path) -> dict[int, _Segment]:
    with suppress(FileNotFoundError, msgspec.DecodeError):
        return msgspec.json.decode((entry / "manifest.json").read_bytes(), type=dict[int, _Segment])
    return {}


def _is_intact(path: Path, segment: _Segment | None) -> bool:
    if segment is None or not path.exists():
        return False
    stat = path.stat()
    return (stat.st_size, stat.st_mtime_ns) == (segment.byte_count, segment.mtime_ns)


def _write_segment(archive: TileArchive, entry: Path, satellite: int) -> _Segment:
    checksums = [np.zeros(0, np.uint64)]

    def render_chunks() -> Iterator[memoryview]:
        for records in archive.render_segment(satellite):
            checksums.append(get_stored_checksums(records).copy())
            yield records.data

    path = _get_segment_path(entry, satellite)
    publish_file(path, render_chunks())
    by_class = np.split(np.concatenate(checksums), archive.label_counts[satellite].cumsum()[:-1])
    stat = path.stat()
    return _Segment(stat.st_size, stat.st_mtime_ns, [int(part.sum()) for part in by_class])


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
