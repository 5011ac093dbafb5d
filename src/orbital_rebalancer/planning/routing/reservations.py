"""The free link time and energy of one epoch, and the spans that are reserved in it."""

import math
from collections.abc import Sequence
from typing import TypeAlias

import msgspec
import numpy as np

from orbital_rebalancer.base.arrays import RecordArray
from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.planning.routing.state import RoutingState
from orbital_rebalancer.planning.routing.tile_links import (
    clip_to_windows,
    compute_tile_costs,
    pad_ground,
)
from orbital_rebalancer.planning.scheduling.links import Links
from orbital_rebalancer.planning.tuning import TUNING
from orbital_rebalancer.records.arrays import FRAGMENT_COUNT, HOP, SPAN, TRANSFER, HopKind
from orbital_rebalancer.records.transfers import ROW_BITS

GUARD_S = 1e-9
"""Added to every duration and forwarding delay, so that the invariants survive rounding."""

MAX_FIT_ATTEMPTS = 8
TILES_KIND = int(HopKind.TILES)


class Channel(msgspec.Struct, gc=False):
    """One directed contact, restricted to the windows of its ends."""

    contact: int
    source: int
    target: int
    gaps: tuple[tuple[float, float], ...]
    """Free intervals in time order, each longer than min_span_s."""
    light_s: float
    min_span_s: float
    """The time of one tile, or of the smallest part of a tile that is worth its rows in a plan."""
    tile_s: float
    transmit_wh: float
    receive_wh: float

    def reserve_interval(self, gap_index: int, start_s: float, end_s: float) -> None:
        """Remove [start_s, end_s] from the gap that it overlaps."""
        gaps = self.gaps
        gap_start_s, gap_end_s = gaps[gap_index]
        before = ((gap_start_s, start_s),) if start_s - gap_start_s > self.min_span_s else ()
        after = ((end_s, gap_end_s),) if gap_end_s - end_s > self.min_span_s else ()
        self.gaps = gaps[:gap_index] + before + after + gaps[gap_index + 1 :]


Placement: TypeAlias = tuple[Channel, int, float, float]
"""A hop's channel, gap index, start and end."""


class Reservations:
    """Places spans first-fit around the reserved hops and within the energy budgets."""

    def __init__(self, world: World, links: Links, state: RoutingState, tile_bits: float) -> None:
        self.node_count = len(world.node_names)
        durations_s = np.minimum(links.end_s - links.start_s, state.end_s - state.start_s)
        min_spans_s = np.minimum(tile_bits / links.rate_bps, TUNING.min_span_share * durations_s)
        links = clip_to_windows(links, state, self.node_count)
        is_usable = links.end_s - links.start_s > min_spans_s
        self.links, self.min_spans_s = links.select(is_usable), min_spans_s[is_usable]
        self.costs = compute_tile_costs(world, self.links, tile_bits)
        columns = (column.tolist() for column in (*self.links, self.min_spans_s, *self.costs))
        self.channels = {
            contact: Channel(contact, source, target, ((start_s, end_s),), *rest)
            for contact, source, target, start_s, end_s, _, *rest in zip(*columns, strict=True)
        }
        self.energies_wh: list[float] = pad_ground(
            state.energy_budgets_wh, self.node_count, np.inf
        ).tolist()
        self.max_start_s = math.inf
        """The latest time at which a hop of a new transfer may start."""
        self.transfers: list[tuple[int, int, int, int]] = []
        self._first_id, self._tile_bits = state.epoch << ROW_BITS, tile_bits
        self._timeout_s = TUNING.max_stalled_orbit_count * float(world.energy.period_s.max())
        self._has_long_tiles = bool((self.min_spans_s < self.costs.tile_s).any())
        self._satellite_count = world.satellite_count
        self._guard_count = 2 * GUARD_S / float(self.costs.tile_s.min(initial=np.inf))
        self._hops: list[tuple[int, bool, int, int, int, int, float, float, float]] = []
        self._spans: list[tuple[int, int, int, float, float, float]] = []
        reserved_hops = np.concatenate((state.reserved_hops, state.open_transfers.hops))
        for contact, start_s, end_s in reserved_hops[["contact", "start_s", "end_s"]].tolist():
            if channel := self.channels.get(contact):
                for index, gap in reversed(list(enumerate(channel.gaps))):
                    if gap[0] < end_s and start_s < gap[1]:
                        channel.reserve_interval(index, start_s, end_s)

    def reserve_transfer(self, path: Sequence[Channel], class_index: int, max_count: int) -> int:
        """Open one transfer of at most max_count tiles; return its size, or 0.

        If no whole tile fits, the transfer has one tile and only a part of it is reserved.
        """
        for channel in path:
            if not channel.gaps:
                return 0
        placements, count = self._fit_span(path, max_count * FRAGMENT_COUNT, FRAGMENT_COUNT, 1)
        if not count and max_count > 0 and self._has_long_tiles:
            min_count = _count_min_fragments(path)
            placements, count = self._fit_span(path, FRAGMENT_COUNT - 1, 1, min_count)
        if not count or placements[-1][2] > self.max_start_s:
            return 0
        tile_count, transfer_id = -(-count // FRAGMENT_COUNT), self._first_id + len(self.transfers)
        self._add_span(placements, class_index, tile_count, (transfer_id, 0, count))
        return tile_count

    def continue_transfer(
        self, path: Sequence[Channel], class_index: int, transfer_id: int, first: int
    ) -> int:
        """Reserve a tile's fragments from first on, as far as they fit. Return the next one."""
        earliest_s = -math.inf
        while remaining_count := FRAGMENT_COUNT - first:
            min_count = min(_count_min_fragments(path), remaining_count)
            placements, count = self._fit_span(path, remaining_count, 1, min_count, earliest_s)
            if not count:
                break
            self._add_span(placements, class_index, 0, (transfer_id, first, first + count))
            first, earliest_s = first + count, placements[-1][3]  # keeps the spans in order
        return first

    def build_tables(self) -> tuple[RecordArray, RecordArray, RecordArray]:
        """Return the HOP, TRANSFER and SPAN rows."""
        hops, transfers = np.array(self._hops, HOP), np.array(self.transfers, TRANSFER)
        return hops, transfers, np.array(self._spans, SPAN)

    def _fit_span(
        self,
        path: Sequence[Channel],
        max_count: int,
        step: int,
        min_count: int,
        earliest_s: float = -math.inf,
    ) -> tuple[list[Placement], int]:
        """Place a multiple of step fragments, between min_count and max_count, or none."""
        count = self._count_affordable(path, max_count) if min_count <= max_count else 0
        for _ in range(MAX_FIT_ATTEMPTS + len(path)):
            count -= count % step
            if count < min_count:
                break
            placements, fitting_size = _fit_hops(path, count / FRAGMENT_COUNT, earliest_s)
            if placements:
                return placements, count
            count = min(int(fitting_size * FRAGMENT_COUNT), count - 1)
        return [], 0

    def _count_affordable(self, path: Sequence[Channel], count: int) -> int:
        """Limit count fragments by the energy of each node on the path."""
        receive_wh = 0.0
        for channel in path:
            count = self._limit_count(channel.source, receive_wh + channel.transmit_wh, count)
            receive_wh = channel.receive_wh
        return self._limit_count(path[-1].target, receive_wh, count)

    def _limit_count(self, node: int, tile_wh: float, count: int) -> int:
        energy_wh = self.energies_wh[node]
        if tile_wh and tile_wh * (count / FRAGMENT_COUNT + self._guard_count) > energy_wh:
            return int((energy_wh / tile_wh - self._guard_count) * FRAGMENT_COUNT)
        return count

    def _add_span(
        self,
        placements: list[Placement],
        class_index: int,
        tile_count: int,
        span: tuple[int, int, int],
    ) -> None:
        """span is the transfer's id, and the offsets [first, stop) of the fragments."""
        row, energies_wh = len(self.transfers), self.energies_wh
        bits = (span[2] - span[1]) / FRAGMENT_COUNT * self._tile_bits
        for channel, gap_index, start_s, end_s in placements:
            source, target = channel.source, channel.target
            channel.reserve_interval(gap_index, start_s, end_s)
            tile_times = (end_s - start_s) / channel.tile_s
            energies_wh[source] -= tile_times * channel.transmit_wh
            energies_wh[target] -= tile_times * channel.receive_wh
            self._hops.append(
                (TILES_KIND, False, source, target, channel.contact, row, start_s, end_s, bits)
            )
        source = placements[0][0].source
        expiry_s = end_s + self._timeout_s if source < self._satellite_count else math.inf
        self._spans.append((*span, start_s + channel.light_s, end_s + channel.light_s, expiry_s))
        self.transfers.append((source, target, class_index, tile_count))


def _count_min_fragments(path: Sequence[Channel]) -> int:
    return math.ceil(
        FRAGMENT_COUNT * min([channel.min_span_s / channel.tile_s for channel in path])
    )


def _fit_hops(
    path: Sequence[Channel], size: float, start_s: float
) -> tuple[list[Placement], float]:
    """Return the earliest placement of each hop for size tiles, or a smaller size to try."""
    placements = []
    end_s = -math.inf
    previous_tile_s = 0.0
    for channel in path:
        tile_s = channel.tile_s
        delay_s = (tile_s if tile_s > previous_tile_s else previous_tile_s) / FRAGMENT_COUNT
        delay_s += GUARD_S
        duration_s = size * tile_s + GUARD_S
        earliest_s = (start_s if start_s > end_s - duration_s else end_s - duration_s) + delay_s
        for gap_index, (gap_start_s, gap_end_s) in enumerate(channel.gaps):
            hop_start_s = gap_start_s if gap_start_s > earliest_s else earliest_s
            if hop_start_s + duration_s <= gap_end_s:
                placements.append((channel, gap_index, hop_start_s, hop_start_s + duration_s))
                start_s, previous_tile_s = hop_start_s + channel.light_s, tile_s
                end_s = start_s + duration_s
                break
        else:
            return [], _find_fitting_size(channel, start_s + delay_s, previous_tile_s)
    return placements, size


def _find_fitting_size(channel: Channel, earliest_s: float, previous_tile_s: float) -> float:
    """Return the most tiles that fit into one gap if they arrive previous_tile_s apart."""
    best_size = 0.0
    for start_s, end_s in channel.gaps:
        size = (end_s - 2 * GUARD_S - max(start_s, earliest_s)) / channel.tile_s
        if previous_tile_s:
            size = min(size, (end_s - 2 * GUARD_S - earliest_s) / previous_tile_s)
        best_size = max(best_size, size)
    return best_size
