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
        is_used = rows["first"] < rows["stop"]
        if not is_used.any():
            return self
        firsts, stops = rows["first"][is_used], rows["stop"][is_used]
        # The map has a row for each transfer so far, so it is neither sorted nor searched whole.
        cuts = np.unique(np.concatenate((firsts, stops)))
        cuts = cuts[self.bounds[self.bounds.searchsorted(cuts)] != cuts]
        indices = self.bounds.searchsorted(cuts)
        bounds = np.insert(self.bounds, indices, cuts)
        next_owners = np.insert(self.owners, indices, self.owners[indices - 1])
        next_missing = np.insert(self.is_missing, indices, self.is_missing[indices - 1])
        first_indices = bounds.searchsorted(firsts)
        counts = bounds.searchsorted(stops) - first_indices
        assigned = expand_ranges(first_indices, counts)
        owners = np.minimum(owners[is_used], self.satellite_count).repeat(counts)
        is_changed, is_moved = self._get_changes().copy(), owners != next_owners[assigned]
        classes = self.class_offsets.searchsorted(bounds[assigned[is_moved]], "right") - 1
        for nodes in next_owners[assigned[is_moved]], owners[is_moved]:
            is_satellite = nodes < self.satellite_count
            is_changed[nodes[is_satellite], classes[is_satellite]] = True
        next_owners[assigned], next_missing[assigned] = owners, is_missing
        is_kept = np.ones(len(bounds), bool)
        is_kept[1:-1] = next_owners[1:] != next_owners[:-1]
        is_kept[1:-1] |= next_missing[1:] != next_missing[:-1]
        is_kept[bounds.searchsorted(self.class_offsets)] = True
        return Ownership(
            self.satellite_count,
            self.class_offsets,
            bounds[is_kept],
            next_owners[is_kept[:-1]],
            next_missing[is_kept[:-1]],
            is_changed,
        )

    def _get_changes(self) -> BoolArray:
        shape = self.satellite_count, len(self.class_offsets) - 1
        return np.ones(shape, bool) if self.is_changed is None else self.is_changed

    def _compute_classes(self) -> IntArray:
        """Return the class of each interval."""
        counts = np.diff(self.bounds.searchsorted(self.class_offsets))
        return np.arange(len(counts)).repeat(counts)

    def _get_group(self, missing: BoolArray, owners: IntArray, classes: IntArray) -> IntArray:
        class_count = len(self.class_offsets) - 1
        return np.asarray((missing * (self.satellite_count + 2) + owners) * class_count + classes)

    @cached_property
    def _groups(self) -> IntArray:
        return self._get_group(self.is_missing, self.owners, self._compute_classes())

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
        is_changed, count = self._get_changes(), self.satellite_count
        is_listed = np.zeros((2, count + 2, is_changed.shape[1]), bool)
        is_listed[:, :count] = is_changed
        (rows,) = is_listed.ravel()[self._groups].nonzero()
        satellites, empty_classes = (is_changed & ~self.counts.any(axis=0)).nonzero()
        offsets = self.class_offsets[empty_classes]
        owners = np.append(self.owners[rows], satellites)
        firsts, stops = (np.append(self.bounds[indices], offsets) for indices in (rows, rows + 1))
        # Both sorts take linear time: firsts is almost sorted, and short integers get a radix sort.
        order = firsts.argsort(kind="stable")
        order = order[owners.astype(np.min_scalar_type(count))[order].argsort(kind="stable")]
        return np.column_stack((firsts[order], stops[order])), np.bincount(owners, minlength=count)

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

        # Lay the requested groups' intervals out on one axis. Each transfer takes a span of it.
        # In the order of their ids, the same first owners' tiles would never follow the leader.
        (intervals,) = (requested > 0)[self._groups].nonzero()
        keys = compute_splitmix64(self.bounds[intervals].astype(np.uint64))
        interval_order = intervals[np.lexsort((keys, self._groups[intervals]))]
        interval_sizes = self.bounds[interval_order + 1] - self.bounds[interval_order]
        axis = np.concatenate(([0], interval_sizes.cumsum()))
        transfer_order = groups.argsort(kind="stable")
        unused_before = np.where(requested, available - requested, 0).cumsum()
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
