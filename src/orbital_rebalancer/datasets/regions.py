"""Where tiles come from, and how much the images of one class differ between those regions.

A tile's region is that of its manifest row, or else the orbital plane of its first owner.
"""

import dataclasses

import msgspec
import numpy as np

from orbital_rebalancer.base.arrays import IntArray
from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.datasets.appearance import measure_correlation, sort_by_appearance
from orbital_rebalancer.datasets.dataset import Dataset
from orbital_rebalancer.datasets.large_arrays import map_images
from orbital_rebalancer.scenario.schema import DataSettings

MAX_REGION_COUNT = 32
"""Further regions share these indices, which bounds the planner's arrays."""
MIN_CORRELATION = 0.05
"""Below this, the regions are treated as equal, and the planner does not count them."""
MAX_MEASURED_TILE_COUNT = 4000
"""Of a class in a manifest."""


class TileRegions(msgspec.Struct, frozen=True):
    """The regions of the initial tiles, if their images differ."""

    correlation: float
    """The share of a class's variance in color and texture that lies between the regions."""
    satellite_count: int
    region_count: int
    rows: list[tuple[int, int, int, int]]
    """(satellite, class, region, tile_count), without zero counts."""

    def replace_counts(self, label_counts: IntArray) -> "TileRegions":
        """Return the regions of label_counts, if each satellite has only its most common one."""
        satellites, _, regions, tile_counts = np.array(self.rows).T
        totals = np.zeros((self.satellite_count, self.region_count), np.int64)
        np.add.at(totals, (satellites, regions), tile_counts)
        cells = np.nonzero(label_counts)
        rows = np.column_stack([*cells, totals.argmax(axis=1)[cells[0]], label_counts[cells]])
        return msgspec.structs.replace(self, rows=list(map(tuple, rows.tolist())))


def cluster_images(dataset: Dataset, plane_count: int) -> Dataset:
    """Order each class's training images so that the archive gives each plane one cluster."""
    order = np.concatenate(
        [
            indices[sort_by_appearance(dataset.training_images[indices], plane_count)]
            for indices in _list_class_indices(dataset.training_labels)
        ]
    )
    images = map_images(np.asarray, dataset.training_images, order)
    images.flags.writeable = False
    fingerprint = f"{dataset.fingerprint} in {plane_count} clusters"
    return dataclasses.replace(dataset, training_images=images, fingerprint=fingerprint)


def measure_regions(
    data: DataSettings, dataset: Dataset, label_counts: IntArray, world: World
) -> TileRegions | None:
    """Return the regions of the placed tiles, or None if their images are alike.

    If the tiles are captured, the result has label_counts, and so reveals none of their labels.
    """
    if dataset.captures is not None:
        placed, counts = dataclasses.replace(dataset, captures=None), dataset.captures.label_counts
        measured = measure_regions(data, placed, counts, world)
        return measured and measured.replace_counts(label_counts)
    planes = np.unique(world.plane_indices, return_inverse=True)[1]
    classes, satellites = np.nonzero(label_counts.T)
    regions, tile_counts = planes[satellites] % MAX_REGION_COUNT, label_counts[satellites, classes]
    samples = []  # of each class: indices of training images, and their regions
    if dataset.tile_images is not None:
        blocks = np.arange(len(classes)).repeat(tile_counts)
        tile_regions = regions[blocks] if dataset.tile_regions is None else dataset.tile_regions
        tile_regions = tile_regions % MAX_REGION_COUNT
        for tile_ids in _list_class_indices(classes[blocks]):
            tile_ids = tile_ids[:: -(-len(tile_ids) // MAX_MEASURED_TILE_COUNT)]
            samples.append((dataset.tile_images[tile_ids], tile_regions[tile_ids]))
        cells, tile_counts = np.unique(blocks * MAX_REGION_COUNT + tile_regions, return_counts=True)
        blocks, regions = np.divmod(cells, MAX_REGION_COUNT)
        classes, satellites = classes[blocks], satellites[blocks]
    elif data.plane_images == "clustered":
        for indices in _list_class_indices(dataset.training_labels):
            bounds = len(indices) * np.arange(planes.max() + 2) // (planes.max() + 1)
            samples.append((indices, np.arange(planes.max() + 1).repeat(np.diff(bounds))))
    correlations = [
        measure_correlation(dataset.training_images[indices], groups) for indices, groups in samples
    ]
    if (correlation := round(sum(correlations) / max(len(correlations), 1), 2)) < MIN_CORRELATION:
        return None
    rows = np.column_stack([satellites, classes, regions, tile_counts])
    return TileRegions(
        correlation, len(label_counts), int(regions.max()) + 1, list(map(tuple, rows.tolist()))
    )


def _list_class_indices(sorted_labels: IntArray) -> list[IntArray]:
    return np.split(np.arange(len(sorted_labels)), np.flatnonzero(np.diff(sorted_labels)) + 1)
