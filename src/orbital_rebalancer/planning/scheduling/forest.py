"""The BROADCAST forest by earliest arrival and the REDUCE forest by latest departure.

Together they give every satellite the longest possible interval between receiving its plan and
sending its report, for a given deadline.
"""

from typing import NamedTuple

import numpy as np

from orbital_rebalancer.base.arrays import BoolArray, FloatArray, IntArray, RecordArray
from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.planning.scheduling.broadcast import Broadcast, search_broadcast
from orbital_rebalancer.planning.scheduling.control_size import MessageSizes
from orbital_rebalancer.planning.scheduling.links import (
    ROUNDING_MARGIN_S,
    Links,
    get_leader_links,
    search_arrivals,
)
from orbital_rebalancer.planning.scheduling.tree import Tree, compute_hop_times
from orbital_rebalancer.records.arrays import HopKind
from orbital_rebalancer.records.schedule import PlannerInput


class Forest(NamedTuple):
    """The satellites that can receive a plan and report by deadline_s. Arrays cover all nodes."""

    deadline_s: float
    members: IntArray
    arrivals_s: FloatArray
    """Arrival of the plan: the epoch's start at a station, inf outside the forest."""
    model_arrivals_s: FloatArray
    """Later than arrivals_s only if the model is striped."""
    departures_s: FloatArray
    """Start of the REDUCE hop: the last arrival at a station, -inf outside the forest."""
    hops: RecordArray
    sizes: MessageSizes
    broadcast: Broadcast
    reduce_links: Links
    """The link out of each member, in reversed time."""

    def select_satellites(
        self, receivers: BoolArray, senders: BoolArray, required: BoolArray | None = None
    ) -> "Forest":
        """Send the model only to receivers[N], and partial sums only from senders[N].

        Given required[N], keep only those members and the relays that they depend on.
        """
        is_member = np.isfinite(self.arrivals_s)
        if required is not None:
            is_member[: len(required)] &= required
            while not all(
                is_member[links.source[is_member[links.target]]].all()
                for links in (self.broadcast.plans.links, self.reduce_links)
            ):
                for links in self.broadcast.plans.links, self.reduce_links:
                    is_member[links.source[is_member[links.target]]] = True
        links = self.reduce_links.select(is_member[self.reduce_links.target])
        return _place_hops(
            self.broadcast, links, self.sizes, self.deadline_s, is_member, receivers, senders
        )

    def compute_slack(self, training_s: FloatArray) -> float:
        """Return how much earlier training_s[N] and the contacts allow all reports to start."""
        links = self.reduce_links.reverse_time()
        start_s = self.departures_s[links.source]
        ready_s = self.model_arrivals_s[links.source] + training_s[links.source]
        slack_s = start_s - np.maximum(ready_s, links.start_s)
        return max(float(slack_s.min()) - ROUNDING_MARGIN_S, 0.0)

    def shorten_windows(self, training_s: FloatArray) -> "Forest":
        """Move all reports and the deadline forward by compute_slack."""
        hops, shift_s = self.hops.copy(), self.compute_slack(training_s)
        is_report = hops["kind"] == HopKind.REDUCE
        hops["start_s"][is_report] -= shift_s
        hops["end_s"][is_report] -= shift_s
        return self._replace(
            deadline_s=self.deadline_s - shift_s,
            departures_s=self.departures_s - shift_s,
            hops=hops,
        )


def _place_hops(
    broadcast: Broadcast,
    reduce_links: Links,
    sizes: MessageSizes,
    deadline_s: float,
    is_member: BoolArray,
    receivers: BoolArray,
    senders: BoolArray,
) -> Forest:
    hops, arrivals_s, model_arrivals_s = broadcast.build_hops(is_member, receivers)
    tree = Tree(reduce_links.source, reduce_links.target)
    sum_bits = sizes.cost.count_sum_bits(tree.sum_subtrees(senders))
    report_bits = sizes.reports.compute_hop_bits(tree, reduce_links)
    reversed_times_s = compute_hop_times(tree, reduce_links, -deadline_s, sum_bits, report_bits)
    end_s, start_s = (-time_s - reduce_links.light_s for time_s in reversed_times_s)
    reduce_hops = reduce_links.reverse_time().build_hops(
        HopKind.REDUCE, start_s, sum_bits + report_bits, sum_bits > 0, end_s - ROUNDING_MARGIN_S / 8
    )
    departures_s = np.where(is_member, deadline_s, -np.inf)
    departures_s[reduce_links.target] = start_s
    return Forest(
        deadline_s,
        reduce_links.target,
        arrivals_s,
        model_arrivals_s,
        departures_s,
        np.concatenate([hops, reduce_hops]),
        sizes,
        broadcast,
        reduce_links,
    )


class Roles(NamedTuple):
    """Which satellites may join a forest, and which of them may have children."""

    may_join: BoolArray
    may_relay: BoolArray

    def restrict_roles(self, satellites: BoolArray) -> "Roles":
        """Turn the given relays into leaves, and remove the given leaves."""
        return Roles(self.may_join & (self.may_relay | ~satellites), self.may_relay & ~satellites)


class ForestSearch:
    """Builds forests from one snapshot for any deadline. The model arrives within max_wait_s."""

    def __init__(
        self,
        world: World,
        snapshot: PlannerInput,
        roles: Roles,
        sizes: MessageSizes,
        max_wait_s: float,
    ) -> None:
        self.start_s, self.max_wait_s = snapshot.time_s, max_wait_s
        self.world, self.snapshot, self.sizes, self.roles = world, snapshot, sizes, roles
        self._is_station = np.arange(len(world.node_names)) >= world.satellite_count
        self._may_join = np.zeros_like(self._is_station)
        self._may_join[: world.satellite_count] = roles.may_join
        self._may_relay = self._is_station.copy()
        self._may_relay[: world.satellite_count] = roles.may_relay & roles.may_join
        self._load_links(self.start_s + max_wait_s)
        self._broadcast = self._search_broadcast(self._may_join)
        self._rerouted_broadcasts: dict[bytes, Broadcast] = {}
        self.arrivals_s = self._broadcast.model_arrivals_s[: world.satellite_count]

    def build_forest(self, deadline_s: float) -> Forest:
        """Return the largest forest that completes by deadline_s or the contact plan's end.

        Every member that the model can reach receives it and sends an update.
        """
        deadline_s = min(deadline_s, self.world.contacts.end_s)
        if deadline_s > self._links_end_s:
            self._load_links(deadline_s + min((deadline_s - self.start_s) / 2, self.max_wait_s))
        broadcast = self._broadcast
        while True:
            departures_s, reduce_links = self._search_reduce(broadcast.ready_s, deadline_s)
            is_member = np.isfinite(departures_s)
            if broadcast.includes_relays(is_member):
                break
            # A relay that cannot report may not act: route around it.
            may_join = is_member & self._may_join
            if (key := may_join.tobytes()) not in self._rerouted_broadcasts:
                self._rerouted_broadcasts[key] = self._search_broadcast(may_join)
            broadcast = self._rerouted_broadcasts[key]
        trains = is_member & np.isfinite(broadcast.model_arrivals_s)
        forest = _place_hops(
            broadcast, reduce_links, self.sizes, deadline_s, is_member, trains, trains
        )
        return forest._replace(model_arrivals_s=np.where(trains, forest.model_arrivals_s, np.inf))

    def _load_links(self, end_s: float) -> None:
        self._links_end_s = end_s
        self.links = get_leader_links(self.world, self.snapshot, self.start_s, end_s)
        self._reduce_links: tuple[FloatArray, Links] | None = None
        """The last ready_s, and the reversed links that it allows."""

    def _search_broadcast(self, may_join: BoolArray) -> Broadcast:
        links, sizes, end_s = self.links, self.sizes, self.start_s + self.max_wait_s
        is_usable = self._may_relay[links.source] & may_join[links.target] & (links.start_s < end_s)
        links = links.select(is_usable.nonzero()[0])
        return search_broadcast(
            links._replace(end_s=np.minimum(links.end_s, end_s - links.light_s)),
            self._is_station,
            self.start_s,
            sizes.cost.broadcast_bits,
            sizes.plans,
            self.snapshot.epoch,
        )

    def _search_reduce(self, ready_s: FloatArray, deadline_s: float) -> tuple[FloatArray, Links]:
        """Run the earliest-arrival search backwards in time, from the deadline."""
        sizes = self.sizes
        if self._reduce_links is None or self._reduce_links[0] is not ready_s:
            is_usable = self._may_join[self.links.source] & self._may_relay[self.links.target]
            links = self.links.select(is_usable.nonzero()[0]).delay_until(ready_s).reverse_time()
            self._reduce_links = ready_s, links
        _, links = self._reduce_links
        links = links.select((-links.end_s < deadline_s).nonzero()[0])
        return search_arrivals(
            np.where(self._is_station, -deadline_s, np.inf),
            links,
            float(sizes.cost.count_sum_bits(int((ready_s[~self._is_station] < deadline_s).sum()))),
            sizes.reports.bound_hop_bits(links),
        )
