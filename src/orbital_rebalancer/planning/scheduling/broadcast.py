"""The paths on which plans and the model reach the satellites soonest."""

import numpy as np

from orbital_rebalancer.base.arrays import BoolArray, FloatArray, RecordArray
from orbital_rebalancer.planning.scheduling.control_size import HOP_BITS, ControlSize, MessageSizes
from orbital_rebalancer.planning.scheduling.links import Links, search_arrivals
from orbital_rebalancer.planning.scheduling.stripes import (
    PASS_STRIPE_COUNT,
    Stripes,
    plan_passes,
    plan_stripes,
)
from orbital_rebalancer.planning.scheduling.tree import Tree, compute_hop_times
from orbital_rebalancer.records.arrays import HopKind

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
        root_times_s: FloatArray,
        links: Links,
        model_bits: float,
        control: ControlSize,
    ) -> None:
        self._kind, self._root_times_s, self._model_bits = kind, root_times_s, model_bits
        self.is_root, self._start_s = np.isfinite(root_times_s), float(root_times_s.min())
        # The search assumes that any hop may carry all parts, which a slow uplink's contact would
        # not outlast. Each one first gets a share of them, and the exact times are verified.
        is_uplink = self.is_root[links.source]
        open_count = max(int(np.count_nonzero(is_uplink & (links.start_s <= self._start_s))), 1)
        share, all_nodes = UPLINK_IMBALANCE / open_count, np.ones_like(self.is_root)
        while True:
            unused_bits = is_uplink * max(1 - share, 0) * control.satellite_bits.sum()
            _, self.links = search_arrivals(
                root_times_s, links, model_bits, control.compute_hop_bits(links) - unused_bits
            )
            self._tree = Tree(self.links.source, self.links.target)
            self._control_bits = control.compute_hop_bits(self.links, self._tree)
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
        start_s, end_s = compute_hop_times(
            self._tree, links, self._start_s, model_bits, self._control_bits
        )
        bits = model_bits + self._control_bits
        hops = links.build_hops(self._kind, start_s, bits, model_bits > 0, end_s)
        is_used = self._tree.sum_subtrees(members) > 0
        arrivals_s = self._root_times_s.copy()
        arrivals_s[links.target[is_used]] = (end_s + links.light_s)[is_used]
        return hops.compress(is_used), arrivals_s


class Broadcast:
    """Plans with the model, or else plans, stripes to the hubs, and the model from the hubs."""

    def __init__(self, plans: Delivery, model: Delivery, stripes: Stripes | None = None) -> None:
        self.plans, self.model, self._stripes = plans, model, stripes
        self.stripe_bounds = stripes.bounds if stripes else ()
        self._results: dict[bytes, tuple[RecordArray, FloatArray, FloatArray]] = {}
        """Of build_hops. Most deadlines of a search have the same members."""
        self.ready_s = self.build_hops(~plans.is_root, ~plans.is_root)[2]
        """The time from which a node may send or receive a report."""

    def includes_relays(self, members: BoolArray) -> bool:
        """Return whether members[node] include every relay that they depend on."""
        trees = self.plans.links, self.model.links
        relays = [links.source[members[links.target]] for links in trees]
        has_model = members[self.model.arrivals_s < np.inf].any()
        if self._stripes and self._stripes.relay_end_s and has_model:
            relays.append(self._stripes.hops["target"])
        return bool(members[np.concatenate(relays)].all())

    def build_hops(
        self, members: BoolArray, receivers: BoolArray
    ) -> tuple[RecordArray, FloatArray, FloatArray]:
        """Return the hops, and each node's plan arrival and ready_s, which are inf for others.

        Do not modify the arrays.
        """
        if (key := members.tobytes() + receivers.tobytes()) not in self._results:
            self._results[key] = self._compute_hops(members, receivers)
        return self._results[key]

    def _compute_hops(
        self, members: BoolArray, receivers: BoolArray
    ) -> tuple[RecordArray, FloatArray, FloatArray]:
        plan_hops, arrivals_s = self.plans.build_hops(members, receivers)
        if self._stripes is None:
            return plan_hops, arrivals_s, arrivals_s
        model_hops, models_s = self.model.build_hops(receivers, receivers)
        stripe_hops, relay_end_s = self._stripes.hops, self._stripes.relay_end_s
        is_used = receivers[stripe_hops["target"]] | (relay_end_s > 0)
        models_s[stripe_hops["target"][~is_used]] = np.inf
        ready_s = np.maximum(arrivals_s, np.where(models_s < np.inf, models_s, relay_end_s))
        return np.concatenate([plan_hops, stripe_hops[is_used], model_hops]), arrivals_s, ready_s


def search_broadcast(
    links: Links, root_times_s: FloatArray, sizes: MessageSizes, epoch: int
) -> Broadcast:
    """Return the broadcast that delivers the model sooner to more satellites than the others."""
    model_bits, is_station = sizes.cost.broadcast_bits, np.isfinite(root_times_s)
    plans = Delivery(HopKind.BROADCAST, root_times_s, links, model_bits, sizes.plans)
    best, is_uplink = Broadcast(plans, plans), is_station[links.source]
    if not model_bits or not is_uplink.any():
        return best

    def deliver_plans(own_hop_count: int, shared_hop_count: int) -> Delivery:
        size = ControlSize(
            sizes.plans.satellite_bits + own_hop_count * HOP_BITS,
            sizes.plans.shared_bits + shared_hop_count * HOP_BITS,
        )
        return Delivery(HopKind.BROADCAST, root_times_s, links, 0.0, size)

    others, header = list[Broadcast](), ControlSize(np.zeros(len(is_station)))
    uplinks, crosslinks = links.select(is_uplink), links.select(~is_uplink)
    crosslink_bps = 0.0 if is_uplink.all() else np.median(crosslinks.rate_bps)
    is_slow = crosslink_bps >= SLOW_UPLINK_RATIO * np.median(uplinks.rate_bps)
    if is_slow or len(best.plans.links.contact) == 0:
        open_count = int(np.count_nonzero(uplinks.start_s <= root_times_s.min()))
        plans = deliver_plans(MODEL_HOP_COUNT, STRIPE_HOP_COUNT * open_count)
        feeders, mesh = (rows.delay_until(plans.arrivals_s) for rows in (uplinks, crosslinks))
        if stripes := plan_stripes(feeders, mesh, model_bits, len(is_station), epoch):
            model = Delivery(HopKind.MODEL, stripes.arrivals_s, mesh, model_bits, header)
            others.append(Broadcast(plans, model, stripes))
    if all(
        np.isinf(other.model.arrivals_s[uplinks.target]).mean() > 0.5 for other in (best, *others)
    ):
        plans = deliver_plans(PASS_STRIPE_COUNT, 0)
        passes = plan_passes(uplinks.delay_until(plans.arrivals_s), model_bits, len(is_station))
        no_links = links.select(np.arange(0))
        model = Delivery(HopKind.MODEL, passes.arrivals_s, no_links, model_bits, header)
        others.append(Broadcast(plans, model, passes))
    for other in others:
        other_s, best_s = other.model.arrivals_s[~is_station], best.model.arrivals_s[~is_station]
        if np.count_nonzero(other_s < best_s) > np.count_nonzero(other_s > best_s):
            best = other
    return best
