"""Chooses what each downlink carries: the scarcest class that can reach it."""

import math
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np
from scipy.sparse.csgraph import dijkstra

from orbital_rebalancer.base.arrays import FloatArray, IntArray
from orbital_rebalancer.planning.routing.paths import build_graph
from orbital_rebalancer.planning.routing.reservations import Channel, Reservations
from orbital_rebalancer.planning.routing.state import RoutingState

MAX_TRANSFERS_PER_CLASS = 2
"""On one downlink of one plan. Larger transfers keep the plan small on a fast link."""
SCARCE_SHARE, BACKLOG_SHARE = 0.6, 1.5
"""A class below the first share of the mean count also takes later contacts, up to the second."""
MAX_SOURCE_COUNT = 3
"""The sources that are tried for one transfer."""


class Request(NamedTuple):
    """Tiles on one route. With a transfer_id, the rest of one tile from first_fragment on."""

    contacts: tuple[int, ...]
    class_index: int
    tile_count: int
    transfer_id: int | None = None
    first_fragment: int = 0


def reserve_request(reservations: Reservations, request: Request) -> int:
    """Reserve as much of request as fits, and return the number of tiles that this concerns."""
    if not all(contact in reservations.channels for contact in request.contacts):
        return 0
    path = [reservations.channels[contact] for contact in request.contacts]
    class_index, tile_count, transfer_id, first = request[1:]
    if transfer_id is None:
        return reservations.reserve_transfer(path, class_index, tile_count)
    return int(reservations.continue_transfer(path, class_index, transfer_id, first) > first)


class DownlinkRouter:
    """Fills the downlinks of reservations, in the order of time."""

    def __init__(
        self, state: RoutingState, reservations: Reservations, rng: np.random.Generator | None
    ) -> None:
        """With rng, sources are drawn in proportion to their tiles. Else the nearest sends."""
        self._state, self._reservations, self._rng = state, reservations, rng
        self._held_counts, count = state.held_counts.copy(), len(state.held_counts)
        links, costs = reservations.links, reservations.costs
        affordable_counts = costs.count_affordable(links, np.array(reservations.energies_wh) / 2)
        is_relay = links.is_crosslink(count) & (affordable_counts >= 1)
        is_relay &= links.end_s - links.start_s > costs.tile_s
        relays, tiles_s = links.select(is_relay), costs.tile_s[is_relay]
        self._graph = build_graph(relays.target, relays.source, tiles_s, count)
        rows = np.column_stack(relays[:3])[np.argsort(-relays.start_s, kind="stable")].tolist()
        self._contacts = {(source, target): contact for contact, source, target in rows}
        self._trees: dict[int, tuple[FloatArray, IntArray]] = {}
        self._downlinks = [item for item in reservations.channels.values() if item.target >= count]

    def select_requests(
        self, class_counts: IntArray, max_class_count: int, later_s: float, short_contacts: set[int]
    ) -> Iterator[Request]:
        """Reserve and yield requests, until every class has max_class_count tiles.

        class_counts are on the ground or on their way. A contact that opens after later_s takes
        only scarce classes, whose sources may be out of reach by then. Only the short_contacts,
        which cannot carry a whole tile, begin one that they cannot complete.
        """
        yield from self._continue_transfers()
        class_counts, downlinks = class_counts.copy(), self._downlinks
        mean_count = float(class_counts.mean())
        backlog_count = min(math.ceil(BACKLOG_SHARE * mean_count), max_class_count)
        backlog_counts = backlog_count * (class_counts < SCARCE_SHARE * mean_count)
        max_transfer_count = MAX_TRANSFERS_PER_CLASS * len(class_counts)
        sizes = {
            item.contact: math.ceil(_sum_gaps(item) / item.tile_s / max_transfer_count)
            for item in downlinks
        }
        later_contacts = {
            item.contact for item in downlinks if item.gaps and item.gaps[0][0] > later_s
        }
        while downlinks := [
            item
            for item in downlinks
            if item.gaps and (item.contact in short_contacts or _has_tile_gap(item))
        ]:
            downlink = min(downlinks, key=lambda item: item.gaps[-1][0])
            max_counts = backlog_counts if downlink.contact in later_contacts else max_class_count
            tile_counts = np.minimum(max_counts - class_counts, sizes[downlink.contact])
            order = class_counts.argsort(kind="stable").tolist()
            requests = (self._open_transfer(downlink, key, int(tile_counts[key])) for key in order)
            if request := next(filter(None, requests), None):
                class_counts[request.class_index] += request.tile_count
                yield request
            else:
                downlinks.remove(downlink)

    def _continue_transfers(self) -> Iterator[Request]:
        transfers = self._state.open_transfers
        rows = transfers.rows[
            transfers.is_incomplete & (transfers.rows["target"] >= len(self._held_counts))
        ]
        rows = rows[~np.isin(rows["id"], transfers.spans["transfer_id"])]
        columns = ["source", "class_index", "id", "reserved_count"]
        for source, class_index, *position in rows[columns].tolist():
            for downlink in self._downlinks:
                if np.isfinite(self._search_tree(downlink)[0][source]):
                    request = Request(
                        self._trace_route(source, downlink), class_index, 1, *position
                    )
                    if reserve_request(self._reservations, request):
                        yield request
                        break

    def _open_transfer(self, downlink: Channel, class_index: int, max_count: int) -> Request | None:
        if max_count <= 0:
            return None
        held_counts, costs_s = self._held_counts[:, class_index], self._search_tree(downlink)[0]
        sources = np.flatnonzero((held_counts > 0) & np.isfinite(costs_s))
        keys = costs_s[sources]
        if self._rng is not None:
            keys = self._rng.exponential(size=len(sources)) / held_counts[sources]
        for source in sources[keys.argsort(kind="stable")[:MAX_SOURCE_COUNT]].tolist():
            tile_count = min(max_count, int(held_counts[source]))
            request = Request(self._trace_route(source, downlink), class_index, tile_count)
            if tile_count := reserve_request(self._reservations, request):
                held_counts[source] -= tile_count
                return request._replace(tile_count=tile_count)
        return None

    def _search_tree(self, downlink: Channel) -> tuple[FloatArray, IntArray]:
        """Return each satellite's link time for one tile to downlink, and its next hop."""
        if (root := downlink.source) not in self._trees:
            tree = dijkstra(self._graph, indices=[root], return_predecessors=True, min_only=True)
            self._trees[root] = tree[0], tree[1].astype(np.int64)
        return self._trees[root]

    def _trace_route(self, source: int, downlink: Channel) -> tuple[int, ...]:
        next_hops, contacts = self._search_tree(downlink)[1], []
        while (target := int(next_hops[source])) >= 0:
            contacts.append(self._contacts[source, target])
            source = target
        return *contacts, downlink.contact


def _sum_gaps(channel: Channel) -> float:
    return sum(end_s - start_s for start_s, end_s in channel.gaps)


def _has_tile_gap(channel: Channel) -> bool:
    return any(end_s - start_s > 1.001 * channel.tile_s for start_s, end_s in channel.gaps)
