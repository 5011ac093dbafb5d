"""Writes each satellite's initial segment, which holds a reference to each of its tiles."""

from collections.abc import Iterable, Sequence
from pathlib import Path

import numpy as np

from orbital_rebalancer.base.arrays import RecordArray
from orbital_rebalancer.base.files import publish_file, sync_path
from orbital_rebalancer.base.processes.parallel import map_in_workers
from orbital_rebalancer.datasets.archive import TileArchive
from orbital_rebalancer.records.references import build_references

_TILES_PER_WORKER = 2**20
_FILE_COST_TILES = 2**13
"""Writing and syncing a file takes as long as computing this many references."""


class InitialSegments:
    """Computes the initial segments of some satellites."""

    def __init__(self, archive: TileArchive, satellites: Iterable[int]) -> None:
        self._archive = archive
        self.tile_count = int(archive.initial_counts[list(satellites)].sum())
        self._compute_digests = archive.build_digest_function(self.tile_count)

    def build_segment(self, satellite: int) -> tuple[RecordArray, RecordArray]:
        """Return the satellite's references, and their sum per class modulo 2**64."""
        tile_ids, counts = (
            self._archive.list_tiles(satellite),
            self._archive.initial_counts[satellite],
        )
        references = build_references(tile_ids, self._compute_digests(tile_ids))
        sums = np.zeros(len(counts), np.uint64)
        sums[counts > 0] = np.add.reduceat(references, (counts.cumsum() - counts)[counts > 0])
        return references, sums


def provision_segments(
    archive: TileArchive, satellites: Sequence[int], paths: Sequence[Path]
) -> list[int]:
    """Make each path a durable, read-only file of that satellite's references.

    Return the sum of the references per class, modulo 2**64. The two directories above each path
    are created if needed. A large job forks worker processes.
    """
    segments = InitialSegments(archive, satellites)

    def write_segment(item: tuple[int, Path]) -> RecordArray:
        satellite, path = item
        references, sums = segments.build_segment(satellite)
        path.parent.mkdir(parents=True, exist_ok=True)
        publish_file(path, [references.data])
        sync_path(path.parent)
        return sums

    worker_count = (segments.tile_count + _FILE_COST_TILES * len(paths)) // _TILES_PER_WORKER
    rows = map_in_workers(write_segment, list(zip(satellites, paths, strict=True)), worker_count)
    for directory in {ancestor for path in paths for ancestor in path.parents[1:3]}:
        sync_path(directory)
    class_sums = np.array(rows, np.uint64).reshape(-1, archive.spec.class_count).sum(axis=0)
    return list(map(int, class_sums))
