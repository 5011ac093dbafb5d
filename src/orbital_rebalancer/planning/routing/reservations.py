"""The free link time and energy of one epoch, and the transfers that are reserved in it."""

import math
from collections.abc import Sequence
from typing import TypeAlias

import msgspec
import numpy as np

from orbital_rebalancer.base.arrays import RecordArray
from orbital_rebalancer.planning.routing.links import Links, clip_to_windows, pad_ground
from orbital_rebalancer.planning.routing.state import RoutingState
from orbital_rebalancer.records.arrays import HOP, TRANSFER, HopKind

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
    """Free intervals in time order, each long enough for one tile."""
    tile_s: float
    transmit_wh: float
    receive_wh: float
    light_s: float

    def occupy(self, gap_index: int, start_s: float, end_s: float) -> None:
        """Remove [start_s, end_s] from the gap that it overlaps."""
        gaps = self.gaps
        gap_start_s, gap_end_s = gaps[gap_index]
        before = ((gap_start_s, start_s),) if start_s - gap_start_s > self.tile_s else ()
        after = ((end_s, gap_end_s),) if gap_end_s - end_s > self.tile_s else ()
        self.gaps = gaps[:gap_index] + before + after + gaps[gap_index + 1 :]


Placement: TypeAlias = tuple[Channel, int, float, float]
"""A hop's channel, gap index, start and end."""


class Reservations:
    """Places transfers first-fit around the reserved hops and within the energy budgets."""

    def __init__(
        self, links: Links, state: RoutingState, node_count: int, tile_bits: float
    ) -> None:
        clipped = clip_to_windows(links, state, node_count)
        self.links = clipped.select(clipped.end_s - clipped.start_s > clipped.tile_s)
        rows = zip(*(column.tolist() for column in self.links), strict=True)
        self.channels = {
            contact: Channel(contact, source, target, ((start_s, end_s),), *costs)
            for contact, source, target, start_s, end_s, *costs in rows
        }
        self.energies_wh: list[float] = pad_ground(
            state.energy_budgets_wh, node_count, np.inf
        ).tolist()
        self._tile_bits = tile_bits
        self._guard_count = 2 * GUARD_S / float(self.links.tile_s.min(initial=np.inf))
        self._hops: list[tuple[int, bool, int, int, int, int, float, float, float]] = []
        self._transfers: list[tuple[int, int, int, int]] = []
        reserved_hops = state.reserved_hops[["contact", "start_s", "end_s"]]
        for contact, start_s, end_s in reserved_hops.tolist():
            if channel := self.channels.get(contact):
                for index, gap in reversed(list(enumerate(channel.gaps))):
                    if gap[0] < end_s and start_s < gap[1]:
                        channel.occupy(index, start_s, end_s)

    def reserve_transfer(self, path: Sequence[Channel], class_index: int, max_count: int) -> int:
        """Reserve one transfer of at most max_count tiles; return its size, or 0."""
        for channel in path:
            if not channel.gaps:
                return 0
        tile_count = self._count_affordable(path, max_count)
        for _ in range(MAX_FIT_ATTEMPTS):
            if tile_count < 1:
                break
            placements, fitting_count = _fit_hops(path, tile_count)
            if fitting_count == tile_count:
                self._transfers.append((path[0].source, path[-1].target, class_index, tile_count))
                self._add_hops(placements, tile_count * self._tile_bits)
                return tile_count
            tile_count = fitting_count
        return 0

    def build_tables(self) -> tuple[RecordArray, RecordArray]:
        """Return the HOP and TRANSFER rows of the reserved transfers."""
        return np.array(self._hops, HOP), np.array(self._transfers, TRANSFER)

    def _count_affordable(self, path: Sequence[Channel], tile_count: int) -> int:
        """Limit tile_count by the energy of each node on the path."""
        receive_wh = 0.0
        for channel in path:
            tile_count = self._limit_count(
                channel.source, receive_wh + channel.transmit_wh, tile_count
            )
            receive_wh = channel.receive_wh
        return self._limit_count(path[-1].target, receive_wh, tile_count)

    def _limit_count(self, node: int, tile_wh: float, tile_count: int) -> int:
        energy_wh = self.energies_wh[node]
        if tile_wh and tile_wh * (tile_count + self._guard_count) > energy_wh:
            return int(energy_wh / tile_wh - self._guard_count)
        return tile_count

    def _add_hops(self, placements: list[Placement], bits: float) -> None:
        transfer, energies_wh = len(self._transfers) - 1, self.energies_wh
        for channel, gap_index, start_s, end_s in placements:
            source, target = channel.source, channel.target
            channel.occupy(gap_index, start_s, end_s)
            tile_times = (end_s - start_s) / channel.tile_s
            energies_wh[source] -= tile_times * channel.transmit_wh
            energies_wh[target] -= tile_times * channel.receive_wh
            self._hops.append(
                (TILES_KIND, False, source, target, channel.contact, transfer, start_s, end_s, bits)
            )


def _fit_hops(path: Sequence[Channel], tile_count: int) -> tuple[list[Placement], int]:
    """Return the earliest placement of each hop and tile_count, or a smaller count to try."""
    placements = []
    start_s = end_s = -math.inf
    previous_tile_s = 0.0
    for channel in path:
        tile_s = channel.tile_s
        delay_s = (tile_s if tile_s > previous_tile_s else previous_tile_s) + GUARD_S
        duration_s = tile_count * tile_s + GUARD_S
        earliest_s = (start_s if start_s > end_s - duration_s else end_s - duration_s) + delay_s
        for gap_index, (gap_start_s, gap_end_s) in enumerate(channel.gaps):
            hop_start_s = gap_start_s if gap_start_s > earliest_s else earliest_s
            if hop_start_s + duration_s <= gap_end_s:
                placements.append((channel, gap_index, hop_start_s, hop_start_s + duration_s))
                start_s, previous_tile_s = hop_start_s + channel.light_s, tile_s
                end_s = start_s + duration_s
                break
        else:
            return [], min(
                _count_fitting(channel, start_s + delay_s, previous_tile_s), tile_count - 1
            )
    return placements, tile_count


def _count_fitting(channel: Channel, earliest_s: float, previous_tile_s: float) -> int:
    """Return the most tiles that fit into one gap if they arrive previous_tile_s apart."""
    best_count = 0.0
    for start_s, end_s in channel.gaps:
        count = (end_s - max(start_s, earliest_s)) / channel.tile_s
        if previous_tile_s:
            count = min(count, (end_s - earliest_s) / previous_tile_s)
        best_count = max(best_count, count)
    return int(best_count)
