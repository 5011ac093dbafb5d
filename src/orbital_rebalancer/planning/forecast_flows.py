"""The transfers of a forecast: solved flows that run at a constant rate instead of being packed."""

from collections import Counter
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from orbital_rebalancer.base.arrays import FloatArray, IntArray, RecordArray
from orbital_rebalancer.planning.redistribution import FlowProblem
from orbital_rebalancer.planning.routing.flow_plan import FlowPlan
from orbital_rebalancer.records.arrays import TRANSFER

SERVED_SHARE = 0.05
"""A demand counts as served if what is left is below this share of the moved tiles."""

LATE_SHARE = 0.2
"""Links limit a profitable demand if this share of its tiles moves in the run's second half."""


class Flow(NamedTuple):
    """One solve and its result."""

    problem: FlowProblem
    plan: FlowPlan
    count_changes: IntArray
    energy_wh: FloatArray

    def get_share(self, time_s: float) -> float:
        """Return the share of the plan that is complete at time_s."""
        start_s, end_s = self.problem.start_s, self.problem.end_s
        return min(max((time_s - start_s) / (end_s - start_s), 0.0), 1.0)

    def compute_held_counts(self, time_s: float) -> IntArray:
        changes = np.rint(self.get_share(time_s) * self.count_changes).astype(np.int64)
        return np.asarray(self.problem.state.held_counts + changes)


def count_busiest_link(plan: FlowPlan) -> int:
    """Return the most tiles that a nonempty plan sends over one contact."""
    tile_counts: Counter[int] = Counter()
    for route in plan.routes:
        tile_counts.update(dict.fromkeys(route.contacts, route.tile_count))
    return max(tile_counts.values())


def list_moves(flows: Sequence[Flow], end_s: float) -> tuple[RecordArray, int]:
    """Return the TRANSFER rows that are complete at end_s, and their tiles summed over hops."""
    rows, tile_hop_count = [], 0
    for flow in flows:
        share = flow.get_share(end_s)
        for route in flow.plan.routes:
            if tile_count := int(share * route.tile_count):
                rows.append((route.source, route.target, route.class_index, tile_count))
                tile_hop_count += tile_count * len(route.contacts)
    return np.array(rows, TRANSFER), tile_hop_count


def find_limit(flows: Sequence[Flow], end_s: float, is_planned: bool) -> str:
    """Name what keeps a run that ends at end_s from moving more tiles."""
    served_limit = "diminishing returns" if is_planned else "policy"
    flows = [flow for flow in flows if not flow.problem.demand.is_empty]
    if not flows:
        return served_limit
    moved_counts = np.array([np.maximum(flow.count_changes, 0).sum() for flow in flows])
    last = flows[-1]
    demand, state = last.problem.demand, last.problem.state
    received = np.maximum(last.count_changes, 0)
    is_offered = demand.offer_counts.sum((0, 2)) > received.sum(0)
    unserved = (np.maximum(demand.request_counts.sum(2) - received, 0) * is_offered).sum(1)
    if unserved.sum() <= SERVED_SHARE * moved_counts.sum():
        return served_limit
    if unserved[state.free_tile_counts <= received.sum(1)].sum() > unserved.sum() / 2:
        return "storage"
    if unserved[last.energy_wh >= 0.9 * state.energy_budgets_wh].sum() > unserved.sum() / 2:
        return "energy"
    late_shares = [flow.get_share(end_s) - flow.get_share(end_s / 2) for flow in flows]
    if demand.is_mandatory or moved_counts @ late_shares > LATE_SHARE * moved_counts.sum():
        return "links"
    # What is left does not cover the price of its energy.
    is_scarce = last.problem.displaces_training.mean() > 0.5
    return "energy" if is_scarce else served_limit
