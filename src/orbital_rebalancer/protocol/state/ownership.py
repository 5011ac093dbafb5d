"""The interval map from tile id to owner."""

from dataclasses import dataclass
from functools import cached_property

import numpy as np

from orbital_rebalancer.base.arrays import BoolArray, IntArray, Ranges, RecordArray
from orbital_rebalancer.base.segments import expand_ranges
from orbital_rebalancer.records.arrays import SHIPMENT
from orbital_rebalancer.records.tiles import compute_class_offsets, compute_splitmix64


def compute_initial_ranges(initial_counts: IntArray) -> list[Ranges]:
    """Return each satellite's tile ids at mission time 0, one range per class that it holds."""
    stops = initial_counts.cumsum(axis=0) + compute_class_offsets(initial_counts)[:-1]
    return [
        [(stop - count, stop) for stop, count in zip(row, counts, strict=True) if count]
        for row, counts in zip(stops.tolist(), initial_counts.tolist(), strict=True)
    ]


@dataclass(frozen=True, eq=False)
class Ownership:
    """Interval i is [bounds[i], bounds[i + 1]). No interval spans two classes.

    The owner satellite_count is the ground. The next one has the ids that are not captured.
    """

    satellite_count: int
    class_offsets: IntArray
    bounds: IntArray
    owners: IntArray
    is_missing: BoolArray
    is_changed: BoolArray | None = None
    """By [satellite, class], whether it has ever gained or given up a tile.

    It is None, which stands for all, in a state that was saved before format version 8.
    """

    @staticmethod
    def from_counts(initial_counts: IntArray) -> "Ownership":
        """Return the ownership at mission time 0."""
        sizes = initial_counts.T.ravel()
        owners = np.flatnonzero(sizes) % len(initial_counts)
        return Ownership(
            len(initial_counts),
            compute_class_offsets(initial_counts),
            np.concatenate(([0], sizes[sizes > 0].cumsum())),
            owners,
            np.zeros(len(owners), bool),
            np.zeros(initial_counts.shape, bool),
        )

    @staticmethod
    def from_class_offsets(satellite_count: int, class_offsets: IntArray) -> "Ownership":
        """Return the ownership before the first capture."""
        bounds = np.unique(class_offsets)
        owners = np.full(len(bounds) - 1, satellite_count + 1)
        is_missing = np.zeros(len(owners), bool)
        is_changed = np.zeros((satellite_count, len(class_offsets) - 1), bool)
        return Ownership(satellite_count, class_offsets, bounds, owners, is_missing, is_changed)

    @property
    def is_unowned(self) -> BoolArray:
        return self.owners > self.satellite_count

    def assign_ranges(self, rows: RecordArray, owners: IntArray, is_missing: bool) -> "Ownership":
        """Return the map after the disjoint [first, stop) rows pass to owners, which are nodes."""
        if len(rows) == 0:
            return self
        order, owners = rows["first"].argsort(), np.minimum(owners, self.satellite_count)
        firsts, stops = rows["first"][order], rows["stop"][order]
        bounds = np.sort(np.concatenate((self.bounds, firsts, stops)), kind="stable")
        starts = bounds[:-1][bounds[:-1] < bounds[1:]]
        intervals = self.bounds.searchsorted(starts, "right") - 1
        matches = firsts.searchsorted(starts, "right") - 1
        is_assigned = (matches >= 0) & (starts < stops[matches])
        next_owners = np.where(is_assigned, owners[order][matches], self.owners[intervals])
        next_missing = np.where(is_assigned, is_missing, self.is_missing[intervals])
        is_kept = np.ones(len(starts), bool)
        is_kept[1:] = np.diff(self._compute_groups(starts, next_owners, next_missing)) != 0
        is_changed, is_moved = self._get_changes().copy(), next_owners != self.owners[intervals]
        classes = self.class_offsets.searchsorted(starts[is_moved], "right") - 1
        for nodes in self.owners[intervals[is_moved]], next_owners[is_moved]:
            is_satellite = nodes < self.satellite_count
            is_changed[nodes[is_satellite], classes[is_satellite]] = True
        return Ownership(
            self.satellite_count,
            self.class_offsets,
            np.append(starts[is_kept], self.bounds[-1]),
            next_owners[is_kept],
            next_missing[is_kept],
            is_changed,
        )

    def _get_changes(self) -> BoolArray:
        shape = self.satellite_count, len(self.class_offsets) - 1
        return np.ones(shape, bool) if self.is_changed is None else self.is_changed

    def _compute_groups(self, firsts: IntArray, owners: IntArray, missing: BoolArray) -> IntArray:
        classes = self.class_offsets.searchsorted(firsts, "right") - 1
        return self._get_group(missing, owners, classes)

    def _get_group(self, missing: BoolArray, owners: IntArray, classes: IntArray) -> IntArray:
        class_count = len(self.class_offsets) - 1
        return np.asarray((missing * (self.satellite_count + 2) + owners) * class_count + classes)

    @cached_property
    def _groups(self) -> IntArray:
        return self._compute_groups(self.bounds[:-1], self.owners, self.is_missing)

    @cached_property
    def counts(self) -> IntArray:
        """Tile counts by [is_missing, satellite, class]."""
        return self._owner_counts[:, :-2].copy()

    @property
    def ground_counts(self) -> IntArray:
        """The ground's tile counts by class."""
        return np.asarray(self._owner_counts[0, -2])

    @property
    def missing_ground_count(self) -> int:
        return int(self._owner_counts[1, -2].sum())

    @cached_property
    def _owner_counts(self) -> IntArray:
        shape = (2, self.satellite_count + 2, len(self.class_offsets) - 1)
        totals = np.bincount(self._groups, np.diff(self.bounds), np.prod(shape))
        return totals.astype(np.int64).reshape(shape)

    @cached_property
    def changed_ranges(self) -> tuple[IntArray, IntArray]:
        """(first, stop) rows ordered by owner and id, and each satellite's row count.

        They cover the classes of is_changed. A class that a satellite lacks has an empty range.
        """
        is_changed, (rows,) = self._get_changes(), (self.owners < self.satellite_count).nonzero()
        classes = self.class_offsets.searchsorted(self.bounds[rows], "right") - 1
        rows = rows[is_changed[self.owners[rows], classes]]
        satellites, empty_classes = (is_changed & ~self.counts.any(axis=0)).nonzero()
        owners = np.append(self.owners[rows], satellites)
        firsts, stops = (
            np.append(self.bounds[indices], self.class_offsets[empty_classes])
            for indices in (rows, rows + 1)
        )
        ranges = np.column_stack((firsts, stops))[np.lexsort((firsts, owners))]
        return ranges, np.bincount(owners, minlength=self.satellite_count)

    def select_shipments(self, transfers: RecordArray, locked: RecordArray) -> RecordArray:
        """Return SHIPMENT rows, ordered by transfer, with tile ids outside the locked rows.

        A satellite sends intact tiles of its own. The ground sends tiles that the target lost.
        """
        rows, count = np.flatnonzero(transfers["tile_count"]), self.satellite_count
        if len(rows) == 0:
            return np.empty(0, SHIPMENT)
        # The ground sends none of its own tiles, so it can hold the locked ones here.
        unlocked = self.assign_ranges(locked, np.full(len(locked), count), False)
        shipments = unlocked._select_ranges(transfers[rows], transfers["source"][rows] >= count)
        shipments["transfer"] = rows[shipments["transfer"]]
        return shipments

    def _select_ranges(self, transfers: RecordArray, is_restoration: BoolArray) -> RecordArray:
        owners = np.where(is_restoration, transfers["target"], transfers["source"])
        groups = self._get_group(is_restoration, owners.astype(np.int64), transfers["class_index"])
        sizes = transfers["tile_count"].astype(np.int64)
        available = self._owner_counts.ravel()
        requested = np.bincount(groups, sizes, len(available)).astype(np.int64)
        if (requested > available).any() or (sizes <= 0).any():
            raise ValueError("a transfer's tile_count is not between 1 and the tiles available")

        # Lay all intervals out on one axis, group by group. Each transfer takes a span of it.
        # In the order of their ids, the same first owners' tiles would never follow the leader.
        keys = compute_splitmix64(self.bounds[:-1].astype(np.uint64))
        interval_order = np.lexsort((keys, self._groups))
        axis = np.concatenate(([0], np.diff(self.bounds)[interval_order].cumsum()))
        transfer_order = groups.argsort(kind="stable")
        unused_before = (available - requested).cumsum()
        span_stops = np.empty_like(sizes)
        span_stops[transfer_order] = sizes[transfer_order].cumsum()
        span_stops += unused_before[groups]
        span_firsts = span_stops - sizes

        first_pieces = axis.searchsorted(span_firsts, "right") - 1
        piece_counts = axis.searchsorted(span_stops) - first_pieces
        indices = np.repeat(np.arange(len(transfers)), piece_counts)
        pieces = expand_ranges(first_pieces, piece_counts)
        shifts = self.bounds[interval_order[pieces]] - axis[pieces]
        shipments = np.empty(len(indices), SHIPMENT)
        shipments["transfer"] = indices
        shipments["first"] = np.maximum(axis[pieces], span_firsts[indices]) + shifts
        shipments["stop"] = np.minimum(axis[pieces + 1], span_stops[indices]) + shifts
        return shipments
