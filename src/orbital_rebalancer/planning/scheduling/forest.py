"""The BROADCAST forest by earliest arrival and the REDUCE forest by latest departure.

Together they give every satellite the longest possible interval between receiving its plan and
sending its report, for a given deadline.
"""

from dataclasses import dataclass, replace

import numpy as np

from orbital_rebalancer.base.arrays import BoolArray, FloatArray
from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.planning.scheduling.broadcast import Broadcast, search_broadcast
from orbital_rebalancer.planning.scheduling.confirmed_links import (
    select_reliable_links,
    select_report_links,
)
from orbital_rebalancer.planning.scheduling.control_size import MessageSizes
from orbital_rebalancer.planning.scheduling.links import (
    ROUNDING_MARGIN_S,
    Links,
    get_leader_links,
    search_arrivals,
)
from orbital_rebalancer.planning.scheduling.sum_buffers import (
    choose_buffered_senders,
    compute_buffered_times,
)
from orbital_rebalancer.planning.scheduling.tree import Tree, compute_hop_times
from orbital_rebalancer.records.arrays import HOP, HopKind
from orbital_rebalancer.records.schedule import PlannerInput

MAX_RETRY_COUNT = 3
PLAN_SPREAD_S = 2.0
"""While links fail, a plan relies on the confirmed contacts that stay open for this long."""


@dataclass(eq=False)
class Forest:
    """The satellites that can receive a plan and report by deadline_s, and their hops."""

    broadcast: Broadcast
    reduce_links: Links
    """The link out of each member, in reversed time."""
    sizes: MessageSizes
    deadline_s: float
    trains: BoolArray
    """The satellites that receive the model and send an update."""
    buffered: BoolArray | bool = False
    """The nodes whose sums are buffered, or whether to choose them.

    A copy with fewer trainers keeps them, so that none of its reports has to start earlier.
    """

    def __post_init__(self) -> None:
        links, self.members = self.reduce_links, self.reduce_links.target
        tree = Tree(links.source, links.target)
        sum_bits = self.sizes.cost.count_sum_bits(tree.sum_subtrees(self.trains))
        report_bits = self.sizes.reports.compute_hop_bits(links, tree)
        arguments = tree, links, -self.deadline_s, sum_bits, report_bits
        if self.buffered is True:
            self.buffered = choose_buffered_senders(tree, links, len(self.broadcast.ready_s))
        if isinstance(self.buffered, np.ndarray):
            reversed_times_s, self.buffered = compute_buffered_times(*arguments, self.buffered)
        else:
            reversed_times_s = compute_hop_times(*arguments)
        end_s, start_s = (-time_s - links.light_s for time_s in reversed_times_s)
        end_s -= ROUNDING_MARGIN_S / 8
        reduce_hops = links.reverse_time().build_hops(
            HopKind.REDUCE, start_s, sum_bits + report_bits, sum_bits > 0, end_s
        )
        self.departures_s = np.where(self.broadcast.plans.is_root, self.deadline_s, -np.inf)
        """Per node, the start of its REDUCE hop: the deadline at a station, -inf if it has none."""
        self.departures_s[self.members] = reduce_hops["start_s"]
        is_member = np.isfinite(self.departures_s)
        hops, self.arrivals_s, self.ready_s = self.broadcast.build_hops(is_member, self.trains)
        self.hops = np.concatenate([hops, reduce_hops], dtype=HOP)
        windows_s = (self.departures_s - self.ready_s)[: len(self.trains)]
        self.windows_s = np.where(self.trains, windows_s, -np.inf)
        """Per satellite, the time from the model's arrival to its report."""

    def select_relays(self, senders: BoolArray) -> "Forest":
        """Keep only the members of senders[N], and the relays that they depend on."""
        is_kept, links = senders[self.members], self.reduce_links
        parents = np.zeros((2, len(self.arrivals_s)), np.int64)
        for row, tree_links in zip(parents, (self.broadcast.plans.links, links), strict=True):
            row[tree_links.target] = tree_links.source
        while (is_new := np.isin(self.members, parents[:, self.members[is_kept]]) & ~is_kept).any():
            is_kept |= is_new
        return replace(self, reduce_links=links.select(is_kept), trains=senders)

    def compute_slack(self, training_s: FloatArray) -> float:
        """Return how much earlier training_s[N] and the contacts allow all reports to start."""
        ready_s = self.ready_s[self.members] + training_s[self.members]
        ready_s = np.maximum(ready_s, self.reduce_links.reverse_time().start_s)
        return max(float((self.departures_s[self.members] - ready_s).min()) - ROUNDING_MARGIN_S, 0)


class ForestSearch:
    """Builds forests from one snapshot for any deadline. The model arrives within max_wait_s."""

    def __init__(
        self, world: World, snapshot: PlannerInput, sizes: MessageSizes, max_wait_s: float
    ) -> None:
        self.start_s, self.max_wait_s = snapshot.time_s, max_wait_s
        self.world, self.snapshot, self.sizes = world, snapshot, sizes
        self._is_station = np.arange(len(world.node_names)) >= world.satellite_count
        self._load_links(self.start_s + max_wait_s)
        is_charged = snapshot.levels_wh > world.energy.get_floors(self.start_s)
        self.may_join = np.pad(is_charged & ~snapshot.silent, (0, self._is_station.sum()))
        self._may_relay = self.may_join | self._is_station
        is_lossy = snapshot.has_broken_sums and snapshot.leader is not None
        self._buffers_sums = bool(
            is_lossy and snapshot.repair_end_s is None and sizes.cost.update_bits > 0
        )
        self._broadcasts: dict[bytes, Broadcast] = {}
        self.bottlenecks: tuple[int, ...] = ()
        """Contacts that tiles need. The search counts a sum twice there, and so avoids them."""

    @property
    def arrivals_s(self) -> FloatArray:
        """Per satellite, the earliest arrival of the model."""
        return self._search_broadcast(self.may_join).model.arrivals_s[~self._is_station]

    def restrict_roles(self, satellites: BoolArray, removes_leaves: bool = True) -> None:
        """Turn the relays of satellites[N] into leaves, and remove its leaves."""
        count = len(satellites)
        self.may_join[:count] &= self._may_relay[:count] | ~(satellites & removes_leaves)
        self._may_relay[:count] &= ~satellites
        self._broadcasts.clear()

    def double_control_bits(self) -> None:
        """Reserve twice as many bits for plans and reports."""
        self.sizes = self.sizes.double_control_bits()
        self._broadcasts.clear()

    def build_forest(self, deadline_s: float) -> Forest:
        """Return the largest forest that completes by deadline_s or the contact plan's end.

        Every member that the model can reach receives it and sends an update.
        """
        deadline_s, may_join = min(deadline_s, self.world.contacts.end_s), self.may_join
        if deadline_s > self._links_end_s:
            self._load_links(deadline_s + min((deadline_s - self.start_s) / 2, self.max_wait_s))
        # The search only bounds the departures, and a long path's bound is far too early. So it
        # must follow a node's ready_s only after the exact times have failed to.
        is_bounded, retry_count = np.zeros_like(may_join), 0
        while True:
            broadcast = self._search_broadcast(may_join)
            links = self._search_reduce(broadcast, is_bounded, deadline_s)
            is_member = self._is_station.copy()
            is_member[links.target] = True
            if not broadcast.includes_relays(is_member):
                may_join = is_member & self.may_join  # A relay that cannot report may not act.
                continue
            trains = (is_member & np.isfinite(broadcast.model.arrivals_s))[~self._is_station]
            ready_s = np.maximum(broadcast.ready_s[links.source], broadcast.ready_s[links.target])
            links = links._replace(end_s=np.minimum(links.end_s, -ready_s - links.light_s))
            forest = Forest(broadcast, links, self.sizes, deadline_s, trains, self._buffers_sums)
            is_early = forest.departures_s[links.target] < ready_s
            if is_bounded.all() or not is_early.any():
                return forest
            is_bounded[links.source[is_early]] = is_bounded[links.target[is_early]] = True
            is_bounded |= (retry_count := retry_count + 1) == MAX_RETRY_COUNT

    def _search_reduce(self, broadcast: Broadcast, is_bounded: BoolArray, end_s: float) -> Links:
        """Run the earliest-arrival search backwards in time, from end_s."""
        ready_s = broadcast.ready_s
        links, is_ready = self._select_reached_links(broadcast), ready_s < end_s
        is_usable = self.may_join[links.source] & self._may_relay[links.target]
        links = links.select(is_usable & (links.start_s < end_s))
        links = select_report_links(links, self.snapshot, broadcast.plans.links, ready_s, end_s)
        links = links.delay_until(np.where(is_ready & ~is_bounded, -np.inf, ready_s)).reverse_time()
        sum_bits = float(self.sizes.cost.count_sum_bits(int(is_ready[~self._is_station].sum())))
        roots_s = np.where(self._is_station, -end_s, np.inf)
        bits = self.sizes.reports.compute_hop_bits(links)
        if self.bottlenecks:
            bits += sum_bits * np.isin(links.contact, self.bottlenecks)
        return search_arrivals(roots_s, links, sum_bits, bits)[1]

    def _select_reached_links(self, broadcast: Broadcast) -> Links:
        """Return the links that a report can use. select_report_links rates failures by all."""
        if self.snapshot.failed_links:
            return self.links
        if broadcast not in self._reached_links:
            links, is_reached = self.links, broadcast.ready_s < np.inf
            is_usable = is_reached[links.source] & is_reached[links.target]
            self._reached_links[broadcast] = links.select(is_usable)
        return self._reached_links[broadcast]

    def _load_links(self, end_s: float) -> None:
        self._links_end_s = end_s
        self._reached_links: dict[Broadcast, Links] = {}
        self.links = get_leader_links(self.world, self.snapshot, self.start_s, end_s)

    def _search_broadcast(self, may_join: BoolArray) -> Broadcast:
        """Return the broadcast to may_join[node]."""
        if (key := may_join.tobytes()) not in self._broadcasts:
            links, end_s = self.links, self.start_s + self.max_wait_s
            is_usable = self._may_relay[links.source] & may_join[links.target]
            links = links.select(is_usable & (links.start_s < end_s))
            spread_s = self.start_s + min(self.max_wait_s, PLAN_SPREAD_S)
            links = select_reliable_links(links, self.snapshot, spread_s, is_inward=False)
            links = links._replace(end_s=np.minimum(links.end_s, end_s - links.light_s))
            root_times_s = np.where(self._is_station, self.start_s, np.inf)
            broadcast = search_broadcast(links, root_times_s, self.sizes, self.snapshot.epoch)
            self._broadcasts[key] = broadcast
        return self._broadcasts[key]
