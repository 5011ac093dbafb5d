"""Ownership against one array element per tile."""

from dataclasses import replace

import numpy as np
import pytest

from orbital_rebalancer.protocol.state.ownership import Ownership, compute_initial_ranges
from orbital_rebalancer.protocol.state.retention import select_owned
from orbital_rebalancer.records.arrays import SHIPMENT, TRANSFER

SATELLITE_COUNT, CLASS_COUNT = 4, 3
STATION = SATELLITE_COUNT


class TileArrays:
    def __init__(self, counts):
        self.classes = np.repeat(np.arange(CLASS_COUNT), counts.sum(axis=0))
        self.owners = np.repeat(np.tile(np.arange(SATELLITE_COUNT), CLASS_COUNT), counts.T.ravel())
        self.is_missing = np.zeros(len(self.owners), bool)
        self.initial_ranges = compute_initial_ranges(counts)

    def compute_counts(self):
        counts = np.zeros((2, SATELLITE_COUNT, CLASS_COUNT), int)
        np.add.at(counts, (self.is_missing.astype(int), self.owners, self.classes), 1)
        return counts


def generate_states(seed):
    rng = np.random.default_rng(seed)
    shape = (SATELLITE_COUNT, CLASS_COUNT)
    counts = rng.integers(1, 20, shape) * (rng.random(shape) < 0.7)
    ownership, tiles = Ownership.from_counts(counts), TileArrays(counts)
    for satellite, ranges in enumerate(compute_initial_ranges(counts)):
        tile_ids = [tile_id for bounds in ranges for tile_id in range(*bounds)]
        assert tile_ids == np.flatnonzero(tiles.owners == satellite).tolist()
    for _ in range(12):
        yield rng, ownership, tiles
        bounds = np.unique(rng.integers(len(tiles.owners) + 1, size=7))
        indices = rng.permutation(len(bounds) - 1)[:4]
        rows = np.array([(0, bounds[index], bounds[index + 1]) for index in indices], SHIPMENT)
        owners, is_missing = rng.integers(SATELLITE_COUNT, size=len(rows)), rng.random() < 0.3
        ownership = ownership.assign_ranges(rows, owners, is_missing)
        for (_, first, stop), owner in zip(rows, owners, strict=True):
            tiles.owners[first:stop], tiles.is_missing[first:stop] = owner, is_missing


@pytest.mark.parametrize("seed", range(20))
def test_assignments_match_per_tile_arrays(seed):
    for _, ownership, tiles in generate_states(seed):
        sizes = np.diff(ownership.bounds)
        assert np.array_equal(ownership.owners.repeat(sizes), tiles.owners)
        assert np.array_equal(ownership.is_missing.repeat(sizes), tiles.is_missing)
        assert np.array_equal(ownership.counts, tiles.compute_counts())
        changes = np.diff([tiles.owners, tiles.is_missing, tiles.classes]).any(axis=0)
        assert len(sizes) == changes.sum() + 1, "equal neighbours must be merged"
        offsets = ownership.class_offsets.tolist()
        for version in ownership, replace(ownership, is_changed=None):
            ranges, range_counts = version.changed_ranges
            for owner, rows in enumerate(np.split(ranges, range_counts.cumsum()[:-1])):
                owned = select_owned(rows, tiles.initial_ranges[owner], offsets)
                tile_ids = [tile_id for row in owned for tile_id in range(*row)]
                assert tile_ids == np.flatnonzero(tiles.owners == owner).tolist()


def test_only_changed_classes_are_listed():
    ownership = Ownership.from_counts(np.full((SATELLITE_COUNT, CLASS_COUNT), 10))
    assert not ownership.changed_ranges[1].any()
    handoff = np.array([(0, 40, 50)], SHIPMENT)
    ranges, range_counts = ownership.assign_ranges(handoff, np.array([2]), False).changed_ranges
    assert range_counts.tolist() == [1, 0, 2, 0]
    assert ranges.tolist() == [[40, 40], [40, 50], [60, 70]]


@pytest.mark.parametrize("seed", range(20))
def test_shipments_are_disjoint_tiles_of_the_right_owner_and_class(seed):
    for rng, ownership, tiles in generate_states(seed):
        available, rows, groups = tiles.compute_counts(), [], []
        first, stop = np.sort(rng.choice(len(tiles.owners) + 1, 2, replace=False))
        columns = (tiles.is_missing.astype(int), tiles.owners, tiles.classes)
        np.subtract.at(available, tuple(column[first:stop] for column in columns), 1)
        locked = np.array([(0, first, stop)], SHIPMENT)
        for _ in range(10):
            group = is_missing, owner, class_index = tuple(rng.integers(available.shape))
            if tile_count := rng.integers(available[group] + 1):
                available[group] -= tile_count
                ends = (STATION, owner) if is_missing else (owner, (owner + 1) % SATELLITE_COUNT)
                rows.append((*ends, class_index, tile_count))
                groups.append(group)
        shipments = ownership.select_shipments(np.array(rows, TRANSFER), locked).tolist()
        shipped = [(index, tile_id) for index, *bounds in shipments for tile_id in range(*bounds)]
        assert len({tile_id for _, tile_id in shipped}) == len(shipped)
        assert not any(first <= tile_id < stop for _, tile_id in shipped)
        assert [
            (index, (tiles.is_missing[tile_id], tiles.owners[tile_id], tiles.classes[tile_id]))
            for index, tile_id in shipped
        ] == [(index, groups[index]) for index, row in enumerate(rows) for _ in range(row[-1])]


@pytest.mark.parametrize(
    "rows", [[(0, 1, 0, -1)], [(0, 1, 0, 3), (0, 2, 0, 3)], [(STATION, 0, 0, 1)]]
)
def test_transfer_of_unavailable_tiles_is_rejected(rows):
    ownership = Ownership.from_counts(np.full((SATELLITE_COUNT, CLASS_COUNT), 5))
    with pytest.raises(ValueError, match="tile_count"):
        ownership.select_shipments(np.array(rows, TRANSFER), np.zeros(0, SHIPMENT))
