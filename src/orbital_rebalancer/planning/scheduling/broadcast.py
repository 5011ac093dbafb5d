"""The paths on which plans and the model reach the satellites soonest."""

import numpy as np

from orbital_rebalancer.base.arrays import BoolArray, FloatArray, RecordArray
from orbital_rebalancer.planning.scheduling.control_size import (
    HEADER_BITS,
    HOP_BITS,
    ControlSize,
)
from orbital_rebalancer.planning.scheduling.links import Links, search_arrivals
from orbital_rebalancer.planning.scheduling.stripes import (
    PASS_STRIPE_COUNT,
    Stripes,
    plan_passes,
    plan_stripes,
)
from orbital_rebalancer.planning.scheduling.tree import Tree, compute_hop_times
from orbital_rebalancer.records.arrays import CHUNK_COUNT, HopKind

SLOW_UPLINK_RATIO = 4.0
"""Stripes are tried if the median crosslink is this much faster than the median uplink."""

UPLINK_IMBALANCE = 2.0
"""The busiest uplink is first assumed to carry this multiple of an equal share of the plans."""

MODEL_HOP_COUNT = 2
STRIPE_HOP_COUNT = 6
"""Further HOP rows that a striped round's plans reserve, per satellite and per open uplink."""


class Delivery:
    """A tree that carries one message from its roots to every node that links reach."""

    def __init__(
        self,
        kind: HopKind,
        is_root: BoolArray,
        start_s: float,
        links: Links,
        model_bits: float,
        control: ControlSize,
    ) -> None:
        self._kind, self._start_s, self._model_bits = kind, start_s, model_bits
        self._root_times_s = np.where(is_root, start_s, np.inf)
        # The search assumes that any hop may carry all parts, which a slow uplink's contact would
        # not outlast. Each one first gets a share of them, and the exact times are verified.
        is_uplink = is_root[links.source]
        open_count = max(int(np.count_nonzero(is_uplink & (links.start_s <= start_s))), 1)
        share, all_nodes = UPLINK_IMBALANCE / open_count, np.ones_like(is_root)
        while True:
            unused_bits = is_uplink * max(1 - share, 0) * control.satellite_bits.sum()
            _, self.links = search_arrivals(
                self._root_times_s, links, model_bits, control.bound_hop_bits(links) - unused_bits
            )
            self._tree = Tree(self.links.source, self.links.target)
            self._control_bits = control.compute_hop_bits(self._tree, self.links)
            self._last_timing: tuple[FloatArray, RecordArray, FloatArray] | None = None
            _, arrivals_s = self.build_hops(all_nodes, all_nodes)
            end_s = arrivals_s[self.links.target] - self.links.light_s
            if share >= 1 or (end_s <= self.links.end_s).all():
                break
            share *= 1.5
        self.arrivals_s = arrivals_s
        """Per node. No node's message arrives later if fewer nodes take part."""

    def build_hops(
        self, members: BoolArray, receivers: BoolArray
    ) -> tuple[RecordArray, FloatArray]:
        """Return the hops to members and their arrival times. The model goes to receivers."""
        links = self.links
        model_bits = np.where(self._tree.sum_subtrees(receivers) > 0, self._model_bits, 0.0)
        # Most deadlines of one search have the same receivers.
        if self._last_timing is None or not np.array_equal(self._last_timing[0], model_bits):
            start_s, end_s = compute_hop_times(
                self._tree, links, self._start_s, model_bits, self._control_bits
            )
            bits = model_bits + self._control_bits
            hops = links.build_hops(self._kind, start_s, bits, model_bits > 0, end_s)
            self._last_timing = model_bits, hops, end_s
        _, hops, end_s = self._last_timing
        is_used = self._tree.sum_subtrees(members) > 0
        arrivals_s = self._root_times_s.copy()
        arrivals_s[links.target[is_used]] = (end_s + links.light_s)[is_used]
        return hops.compress(is_used), arrivals_s

    def includes_relays(self, members: BoolArray) -> bool:
        """Return whether the parent of each of members[node] is one of them."""
        return bool((members[self.links.source] >= members[self.links.target]).all())


class Broadcast:
    """Plans and model in the same hops."""

    stripe_bounds: tuple[int, ...] = ()

    def __init__(self, plans: Delivery) -> None:
        self.plans = plans
        self.model_arrivals_s = self.ready_s = plans.arrivals_s
        """ready_s is the time from which a node may send or receive a report."""

    def includes_relays(self, members: BoolArray) -> bool:
        """Return whether members[node] include every relay that they depend on."""
        return self.plans.includes_relays(members)

    def build_hops(
        self, members: BoolArray, receivers: BoolArray
    ) -> tuple[RecordArray, FloatArray, FloatArray]:
        """Return the hops, and each node's plan arrival and ready time."""
        hops, arrivals_s = self.plans.build_hops(members, receivers)
        return hops, arrivals_s, arrivals_s


class StripedBroadcast(Broadcast):
    """Plans first, then stripes to a hub, then the model from the hub."""

    def __init__(self, plans: Delivery, stripes: Stripes, links: Links, model_bits: float) -> None:
        self.plans, self._stripes, self.stripe_bounds = plans, stripes, stripes.bounds
        node_count = len(plans.arrivals_s)
        is_hub = np.arange(node_count) == stripes.hub
        header = ControlSize(np.zeros(node_count), HEADER_BITS)
        self._model = Delivery(HopKind.MODEL, is_hub, stripes.arrival_s, links, model_bits, header)
        self.model_arrivals_s = self._model.arrivals_s
        self.ready_s = self._compute_ready_times(plans.arrivals_s, self.model_arrivals_s)

    def includes_relays(self, members: BoolArray) -> bool:
        if not members[np.isfinite(self.model_arrivals_s)].any():
            return super().includes_relays(members)
        has_stripes = bool(members[self._stripes.hops["target"]].all())
        return has_stripes and all(
            tree.includes_relays(members) for tree in (self.plans, self._model)
        )

    def build_hops(
        self, members: BoolArray, receivers: BoolArray
    ) -> tuple[RecordArray, FloatArray, FloatArray]:
        plan_hops, arrivals_s = self.plans.build_hops(members, receivers)
        model_hops, model_arrivals_s = self._model.build_hops(receivers, receivers)
        hops = np.concatenate([plan_hops, self._stripes.hops, model_hops])
        return hops, arrivals_s, self._compute_ready_times(arrivals_s, model_arrivals_s)

    def _compute_ready_times(self, plans_s: FloatArray, models_s: FloatArray) -> FloatArray:
        ready_s = np.where(np.isfinite(models_s), models_s, self._stripes.arrival_s)
        return np.asarray(np.maximum(plans_s, ready_s))


class MultiPassBroadcast(Broadcast):
    """Plans first, then all stripes to each satellite directly from the stations that it passes."""

    stripe_bounds = tuple(range(0, CHUNK_COUNT + 1, CHUNK_COUNT // PASS_STRIPE_COUNT))

    def __init__(self, plans: Delivery, uplinks: Links, model_bits: float) -> None:
        self.plans, plans_s = plans, plans.arrivals_s
        self._hops, models_s = plan_passes(uplinks.delay_until(plans_s), model_bits, len(plans_s))
        self.model_arrivals_s = models_s
        self.ready_s = np.where(np.isfinite(models_s), models_s, plans_s)

    def build_hops(
        self, members: BoolArray, receivers: BoolArray
    ) -> tuple[RecordArray, FloatArray, FloatArray]:
        plan_hops, arrivals_s = self.plans.build_hops(members, receivers)
        hops, ready_s = self._hops[receivers[self._hops["target"]]], arrivals_s.copy()
        ready_s[hops["target"]] = self.ready_s[hops["target"]]
        return np.concatenate([plan_hops, hops]), arrivals_s, ready_s


def search_broadcast(
    links: Links,
    is_station: BoolArray,
    start_s: float,
    model_bits: float,
    control: ControlSize,
    epoch: int,
) -> Broadcast:
    """Return the broadcast that delivers the model sooner to more satellites than the others."""
    best = Broadcast(Delivery(HopKind.BROADCAST, is_station, start_s, links, model_bits, control))
    is_uplink = is_station[links.source]
    if not model_bits or not is_uplink.any():
        return best

    def deliver_plans(own_hop_count: int, shared_hop_count: int) -> Delivery:
        size = ControlSize(
            control.satellite_bits + own_hop_count * HOP_BITS,
            control.shared_bits + shared_hop_count * HOP_BITS,
        )
        return Delivery(HopKind.BROADCAST, is_station, start_s, links, 0.0, size)

    others: list[Broadcast] = []
    uplinks, crosslinks = links.select(is_uplink), links.select(~is_uplink)
    crosslink_bps = 0.0 if is_uplink.all() else np.median(crosslinks.rate_bps)
    is_slow = crosslink_bps >= SLOW_UPLINK_RATIO * np.median(uplinks.rate_bps)
    if is_slow or len(best.plans.links.contact) == 0:
        open_count = int(np.count_nonzero(uplinks.start_s <= start_s))
        plans = deliver_plans(MODEL_HOP_COUNT, STRIPE_HOP_COUNT * open_count)
        feeders, mesh = (rows.delay_until(plans.arrivals_s) for rows in (uplinks, crosslinks))
        if stripes := plan_stripes(feeders, mesh, model_bits, len(is_station), epoch):
            others.append(StripedBroadcast(plans, stripes, mesh, model_bits))
    if all(
        np.isinf(other.model_arrivals_s[uplinks.target]).mean() > 0.5 for other in (best, *others)
    ):
        others.append(MultiPassBroadcast(deliver_plans(PASS_STRIPE_COUNT, 0), uplinks, model_bits))
    for other in others:
        other_s, best_s = other.model_arrivals_s[~is_station], best.model_arrivals_s[~is_station]
        if np.count_nonzero(other_s < best_s) > np.count_nonzero(other_s > best_s):
            best = other
    return best
