"""The free link time and energy of one epoch, and the spans that are reserved in it."""

import math
from bisect import bisect_left
from collections.abc import Sequence
from typing import NamedTuple, TypeAlias

import msgspec
import numpy as np

from orbital_rebalancer.base.arrays import FloatArray, RecordArray
from orbital_rebalancer.constellation.income import HOUR_S
from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.planning.routing.state import RoutingState
from orbital_rebalancer.planning.scheduling.links import Links
from orbital_rebalancer.planning.tuning import TUNING
from orbital_rebalancer.records.arrays import FRAGMENT_COUNT, HOP, SPAN, TRANSFER, HopKind
from orbital_rebalancer.records.transfers import ROW_BITS

GUARD_S = 1e-9
"""Added to every duration and forwarding delay, so that the invariants survive rounding."""

LONG_TILE_SHARE = 0.125
"""A tile is split only if it takes this share of an epoch, or crosses a bottleneck."""
TILES_KIND = int(HopKind.TILES)


class TileCosts(NamedTuple):
    """One element per link."""

    tile_s: FloatArray
    transmit_wh: FloatArray
    receive_wh: FloatArray

    def count_affordable(self, links: Links, budgets_wh: FloatArray) -> FloatArray:
        """Return the tiles that the budgets of both ends pay for on each link."""
        sent_counts: FloatArray = budgets_wh[links.source] / self.transmit_wh.clip(1e-30)
        return sent_counts.clip(max=budgets_wh[links.target] / self.receive_wh.clip(1e-30))


class Channel(msgspec.Struct, gc=False):
    """One directed contact, restricted to the windows of its ends."""

    contact: int
    source: int
    target: int
    gaps: tuple[tuple[float, float], ...]
    """Free intervals in time order, each longer than min_span_s."""
    min_span_s: float
    """The time of one tile, or of the smallest part of a tile that is worth its rows in a plan."""
    light_s: float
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
        def pad_stations(values: FloatArray, station_value: float) -> FloatArray:
            return np.append(values, np.full(self.node_count - len(values), station_value))

        self.node_count, energy = len(world.node_names), world.energy
        source, target, tile_s = links.source, links.target, tile_bits / links.rate_bps
        transmit_w, receive_w = (
            pad_stations(energy.transmit_w, 0),
            pad_stations(energy.receive_w, 0),
        )
        powers_w = transmit_w[source], receive_w[target]
        self.costs = TileCosts(tile_s, *(power_w * tile_s / HOUR_S for power_w in powers_w))
        durations_s = np.minimum(links.end_s - links.start_s, state.end_s - state.start_s)
        self.min_spans_s = np.minimum(tile_s, TUNING.min_span_share * durations_s)
        is_long = tile_s > LONG_TILE_SHARE * durations_s
        self._split_contacts = {*state.bottlenecks, *links.contact[is_long].tolist()}
        starts_s = pad_stations(state.window_start_s, state.start_s)
        ends_s = pad_stations(state.window_end_s, state.end_s)
        self.links = links._replace(
            start_s=np.max([links.start_s, starts_s[source], starts_s[target]], 0),
            end_s=np.min([links.end_s, ends_s[source], ends_s[target] - links.light_s], 0),
        )
        """Restricted to the windows of both ends. Empty ones have no channel."""
        columns = (column.tolist() for column in (self.min_spans_s, *self.links, *self.costs))
        self.channels = {
            contact: Channel(contact, tail, head, ((start_s, end_s),), min_s, *rest)
            for min_s, contact, tail, head, start_s, end_s, _, *rest in zip(*columns, strict=True)
            if end_s - start_s > min_s
        }
        guard_wh = 2 * GUARD_S * (energy.transmit_w + energy.receive_w) / HOUR_S
        self.energies_wh = pad_stations(state.energy_budgets_wh - guard_wh, np.inf).tolist()
        self.max_start_s = math.inf
        """The latest time at which a hop of a new transfer may start."""
        self.transfers: list[tuple[int, int, int, int]] = []
        self._full_paths: set[tuple[int, ...]] = set()
        """Those without time or energy for a further transfer. Many classes share a path."""
        self._first_id, self._tile_bits = state.epoch << ROW_BITS, tile_bits
        self._timeout_s = TUNING.max_stalled_orbit_count * float(world.energy.period_s.max())
        self._satellite_count = world.satellite_count
        self._hops: list[tuple[int, bool, int, int, int, int, float, float, float]] = []
        self._spans: list[tuple[float, ...]] = []
        reserved_hops = np.concatenate((state.reserved_hops, state.open_transfers.hops))
        for contact, start_s, end_s in reserved_hops[["contact", "start_s", "end_s"]].tolist():
            if channel := self.channels.get(contact):
                for index, gap in reversed(list(enumerate(channel.gaps))):
                    if gap[0] < end_s and start_s < gap[1]:
                        channel.reserve_interval(index, start_s, end_s)

    def sum_free_seconds(self) -> FloatArray:
        """Return the time that is left on each link."""
        channels = map(self.channels.get, self.links.contact.tolist())
        gaps = (channel.gaps if channel else () for channel in channels)
        return np.array([sum([end_s - start_s for start_s, end_s in each]) for each in gaps], float)

    def reserve_transfer(self, path: Sequence[Channel], class_index: int, max_count: int) -> int:
        """Open one transfer of at most max_count tiles; return its size, or 0.

        If no whole tile fits, the transfer has one tile and only a part of it is reserved.
        """
        contacts = tuple([channel.contact for channel in path])
        if max_count <= 0 or contacts in self._full_paths:
            return 0
        placements, count = self._fit_span(path, max_count * FRAGMENT_COUNT, FRAGMENT_COUNT)
        if not count and any(channel.contact in self._split_contacts for channel in path):
            placements, count = self._fit_span(path, FRAGMENT_COUNT, _count_min_fragments(path))
        if not count:
            self._full_paths.add(contacts)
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
            step = min(_count_min_fragments(path), remaining_count)
            placements, count = self._fit_span(path, remaining_count, step, earliest_s)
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
        self, path: Sequence[Channel], max_count: int, step: int, earliest_s: float = -math.inf
    ) -> tuple[list[Placement], int]:
        """Place max_count fragments, or the largest multiple of step that time and energy allow."""
        count, tile_wh = max_count, {path[0].source: 0.0}
        for channel in path:
            tile_wh[channel.source] += channel.transmit_wh
            tile_wh[channel.target] = channel.receive_wh
        for node, energy_wh in tile_wh.items():
            if energy_wh and energy_wh * count > self.energies_wh[node] * FRAGMENT_COUNT:
                count = int(self.energies_wh[node] / energy_wh * FRAGMENT_COUNT) // step * step
        if count < step:
            return [], 0
        if placements := _fit_hops(path, count, earliest_s):
            return placements, count
        if not _fit_hops(path, step, earliest_s):
            return [], 0
        counts = range(step, count, step)
        count = step * bisect_left(counts, True, key=lambda n: not _fit_hops(path, n, earliest_s))
        return _fit_hops(path, count, earliest_s), count

    def _add_span(
        self, placements: list[Placement], class_index: int, tile_count: int, span: tuple[int, ...]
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
    return math.ceil(FRAGMENT_COUNT * min(channel.min_span_s / channel.tile_s for channel in path))


def _fit_hops(path: Sequence[Channel], count: int, start_s: float) -> list[Placement]:
    """Return the earliest placement of each hop for count fragments, or none if one has no gap."""
    placements = []
    end_s, previous_tile_s = -math.inf, 0.0
    for channel in path:
        tile_s = channel.tile_s
        delay_s = (tile_s if tile_s > previous_tile_s else previous_tile_s) / FRAGMENT_COUNT
        delay_s += GUARD_S
        duration_s = count / FRAGMENT_COUNT * tile_s + GUARD_S
        earliest_s = (start_s if start_s > end_s - duration_s else end_s - duration_s) + delay_s
        for gap_index, (gap_start_s, gap_end_s) in enumerate(channel.gaps):
            hop_start_s = gap_start_s if gap_start_s > earliest_s else earliest_s
            if hop_start_s + duration_s <= gap_end_s:
                placements.append((channel, gap_index, hop_start_s, hop_start_s + duration_s))
                start_s, previous_tile_s = hop_start_s + channel.light_s, tile_s
                end_s = start_s + duration_s
                break
        else:
            return []
    return placements
