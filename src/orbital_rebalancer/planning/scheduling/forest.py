"""The BROADCAST forest by earliest arrival and the REDUCE forest by latest departure.

Together they give every satellite the longest possible interval between receiving its plan and
sending its report, for a given deadline.
"""

from typing import NamedTuple

import numpy as np

from orbital_rebalancer.base.arrays import BoolArray, FloatArray, IntArray, RecordArray
from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.planning.scheduling.links import Links, get_links, search_arrivals
from orbital_rebalancer.records.arrays import CONTROL_BYTES, HopKind
from orbital_rebalancer.records.schedule import PlannerInput

CONTROL_BITS = 8.0 * CONTROL_BYTES


class Forest(NamedTuple):
    """The satellites that can receive a plan and report by deadline_s. Arrays cover all nodes."""

    deadline_s: float
    members: IntArray
    arrivals_s: FloatArray
    """End of the BROADCAST hop: the epoch's start at a station, inf outside the forest."""
    departures_s: FloatArray
    """Start of the REDUCE hop: deadline_s at a station, -inf outside the forest."""
    broadcast_links: Links
    """The link into each member."""
    reduce_links: Links
    """The link out of each member."""

    def mark_ancestors(self, marked: BoolArray, parents: IntArray) -> BoolArray:
        """Extend marked[members] to their ancestors, given the members' parent nodes."""
        closure = np.zeros(len(self.arrivals_s), bool)
        frontier = marked
        while frontier.any():
            closure[self.members[frontier]] = True
            is_parent = np.zeros_like(closure)
            is_parent[parents[frontier]] = True
            frontier = (is_parent & ~closure)[self.members]
        return closure[self.members]

    def prune(self, required: BoolArray) -> "Forest":
        """Keep the required[N] satellites and the relays that they depend on, transitively."""
        kept = required[self.members]
        while True:
            closure = self.mark_ancestors(kept, self.broadcast_links.source)
            closure = self.mark_ancestors(closure, self.reduce_links.target)
            if np.array_equal(closure, kept):
                break
            kept = closure
        arrivals_s, departures_s = self.arrivals_s.copy(), self.departures_s.copy()
        arrivals_s[self.members[~kept]] = np.inf
        departures_s[self.members[~kept]] = -np.inf
        broadcast_links, reduce_links = (
            self.broadcast_links.select(kept),
            self.reduce_links.select(kept),
        )
        members = self.members[kept]
        return Forest(
            self.deadline_s, members, arrivals_s, departures_s, broadcast_links, reduce_links
        )

    def build_hops(
        self, receivers: BoolArray, senders: BoolArray, model_bits: float
    ) -> RecordArray:
        """Return the hops. The model goes to receivers[N]; partial sums come from senders[N]."""
        down, up = self.broadcast_links, self.reduce_links
        has_model = self.mark_ancestors(receivers[self.members], down.source)
        has_sum = self.mark_ancestors(senders[self.members], up.target)
        down_start_s = np.maximum(self.arrivals_s[down.source], down.start_s)
        down_bits = np.where(has_model, model_bits, CONTROL_BITS)
        up_bits = np.where(has_sum, model_bits, CONTROL_BITS)
        broadcast_hops = down.build_hops(HopKind.BROADCAST, down_start_s, down_bits, has_model)
        reduce_hops = up.build_hops(
            HopKind.REDUCE, self.departures_s[self.members], up_bits, has_sum
        )
        return np.concatenate([broadcast_hops, reduce_hops])


class Roles(NamedTuple):
    """Which satellites may join a forest, and which of them may have children."""

    may_join: BoolArray
    may_relay: BoolArray

    def demote(self, satellites: BoolArray) -> "Roles":
        """Turn the given relays into leaves, and remove the given leaves."""
        return Roles(self.may_join & (self.may_relay | ~satellites), self.may_relay & ~satellites)


class ForestSearch:
    """Builds forests from one snapshot for any deadline.

    A plan must arrive within max_wait_s. down_bits and up_bits size the hops' time slots.
    """

    def __init__(
        self,
        world: World,
        snapshot: PlannerInput,
        roles: Roles,
        down_bits: float,
        up_bits: float,
        max_wait_s: float,
    ) -> None:
        self.start_s = snapshot.time_s
        self._world, self._failed_links = world, snapshot.failed_links
        self._down_bits, self._up_bits = max(down_bits, CONTROL_BITS), max(up_bits, CONTROL_BITS)
        self._is_station = np.arange(len(world.node_names)) >= world.satellite_count
        self._may_join = np.zeros_like(self._is_station)
        self._may_join[: world.satellite_count] = roles.may_join
        self._may_relay = self._is_station.copy()
        self._may_relay[: world.satellite_count] = roles.may_relay & roles.may_join
        self._links_end_s = self._last_arrival_s = self.start_s + max_wait_s
        self._links = get_links(world, self.start_s, self._links_end_s, self._failed_links)
        self._down = self._search_down(self._may_join)
        self.arrivals_s = self._down[0][: world.satellite_count]

    def build_forest(self, deadline_s: float) -> Forest:
        """Return the largest forest that completes by deadline_s or the contact plan's end."""
        deadline_s = min(deadline_s, self._world.contacts.end_s)
        if deadline_s > self._links_end_s:
            self._links_end_s = deadline_s + (deadline_s - self.start_s) / 2
            self._links = get_links(
                self._world, self.start_s, self._links_end_s, self._failed_links
            )
        arrivals_s, down_edges, broadcast_links = self._down
        while True:
            departures_s, up_edges, reduce_links = self._search_up(arrivals_s, deadline_s)
            can_report = np.isfinite(departures_s)
            members = (can_report & ~self._is_station).nonzero()[0]
            if can_report[broadcast_links.source[down_edges[members]]].all():
                break
            # A relay that cannot report may not act: route around it.
            arrivals_s, down_edges, broadcast_links = self._search_down(can_report & self._may_join)
        return Forest(
            deadline_s,
            members,
            np.where(can_report, arrivals_s, np.inf),
            departures_s,
            broadcast_links.select(down_edges[members]),
            reduce_links.select(up_edges[members]),
        )

    def _search_down(self, may_join: BoolArray) -> tuple[FloatArray, IntArray, Links]:
        links = self._links
        links = links.select((self._may_relay[links.source] & may_join[links.target]).nonzero()[0])
        arrivals_s, edges = search_arrivals(
            np.where(self._is_station, self.start_s, np.inf),
            links.source,
            links.target,
            links.start_s,
            np.minimum(links.end_s, self._last_arrival_s),
            links.compute_durations(self._down_bits),
        )
        return arrivals_s, edges, links

    def _search_up(
        self, arrivals_s: FloatArray, deadline_s: float
    ) -> tuple[FloatArray, IntArray, Links]:
        """Run the earliest-arrival search backwards in time, from the deadline."""
        links = self._links
        # Both ends need their plan before a report can cross the link.
        start_s = np.maximum(arrivals_s[links.source], arrivals_s[links.target])
        np.maximum(start_s, links.start_s, out=start_s)
        usable = self._may_join[links.source] & self._may_relay[links.target]
        rows = (usable & (start_s < np.minimum(links.end_s, deadline_s))).nonzero()[0]
        links = links.select(rows)
        negated_departures_s, edges = search_arrivals(
            np.where(self._is_station, -deadline_s, np.inf),
            links.target,
            links.source,
            -links.end_s,
            -start_s[rows],
            links.compute_durations(self._up_bits),
        )
        return -negated_departures_s, edges, links
