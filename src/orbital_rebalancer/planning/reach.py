"""Which satellites can train during the rest of the job, and which can exchange tiles now."""

from typing import NamedTuple

import numpy as np
from scipy.sparse import csr_array

from orbital_rebalancer.base.arrays import BoolArray, FloatArray
from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.planning.scheduling.budget import EnergyBudget
from orbital_rebalancer.planning.scheduling.links import get_leader_links
from orbital_rebalancer.planning.tuning import TUNING
from orbital_rebalancer.records.schedule import PlannerInput


class Reach(NamedTuple):
    """Samples of the contact plan and the batteries. Slice 0 is the next round."""

    can_train: BoolArray
    """[slice, satellite]: connected to the ground, and with energy above the relay reserve."""
    ground_hop_counts: FloatArray
    """Hops from the nearest ground station in slice 0. Infinite without a path."""
    mesh: csr_array
    """[target, source]: the open share of the next round, of links that a plan can reach."""
    dwell_s: float
    """Time until half of the satellites that can train now no longer can. May be infinite."""

    @property
    def turnover(self) -> float:
        """Satellites that can train at some time, relative to those that can at one time."""
        return float(max(self.can_train.any(0).sum(), 1) / max(self.can_train.sum(1).max(), 1))

    def has_transient_trainers(self, class_count: int) -> bool:
        """Return whether few satellites are in ground reach, and most leave before the job ends."""
        max_count = min(
            TUNING.max_transient_share * len(self.ground_hop_counts),
            TUNING.max_transient_count_per_class * class_count,
        )
        return bool(np.isfinite(self.ground_hop_counts).sum() < max_count and self.dwell_s < np.inf)

    def count_hops(self, is_source: BoolArray) -> FloatArray:
        """Return hop_counts[N, C] from the nearest satellite with is_source[N, C], or infinity."""
        return _search_breadth_first(self.mesh, is_source, TUNING.max_hop_count)


def sample_reach(
    world: World, budget: EnergyBudget, snapshot: PlannerInput, round_s: float, remaining_s: float
) -> Reach:
    """Sample rounds of round_s over the next remaining_s, or over one orbit if that is shorter."""
    count, start_s = world.satellite_count, snapshot.time_s
    period_s = float(world.energy.period_s.max())
    round_s = min(round_s, period_s)
    span_s = max(min(remaining_s, period_s, world.contacts.end_s - start_s) - round_s, 0)
    is_station = np.arange(len(world.node_names))[:, None] >= count
    # Slices are denser at first, since later decisions can still react to later contacts.
    graphs, hop_counts, can_train = [], [], []
    offsets_s = span_s * np.linspace(0, 1, TUNING.slice_count) ** 2
    for time_s in (start_s + offsets_s).tolist():
        graphs.append(_build_graph(world, snapshot, time_s, time_s + round_s))
        hop_counts.append(_search_breadth_first(graphs[-1], is_station, count)[:count, 0])
        end_s = min(time_s + round_s, world.energy.end_s)
        has_energy = budget.compute_spare_energy(snapshot, end_s) > 0
        can_train.append(np.isfinite(hop_counts[-1]) & has_energy & ~snapshot.silent)
    if not np.any(can_train):
        can_train = [np.ones(count, bool)] * TUNING.slice_count
    has_plan = np.isfinite(hop_counts[0]) | can_train[0]
    mesh = csr_array(graphs[0][:count, :count] * has_plan[:, None])
    staying_counts = (np.array(can_train) & can_train[0]).sum(1)
    dwell_s = offsets_s[2 * staying_counts < staying_counts[0]].min(initial=np.inf)
    return Reach(np.array(can_train), hop_counts[0], mesh, float(dwell_s))


def _build_graph(world: World, snapshot: PlannerInput, start_s: float, end_s: float) -> csr_array:
    links, node_count = get_leader_links(world, snapshot, start_s, end_s), len(world.node_names)
    open_s = np.minimum(links.end_s, end_s) - np.maximum(links.start_s, start_s)
    return csr_array(
        (open_s / (end_s - start_s), (links.target, links.source)), shape=(node_count, node_count)
    )


def _search_breadth_first(graph: csr_array, is_root: BoolArray, max_hop_count: int) -> FloatArray:
    """Search from each column of is_root[node, search] at once."""
    hop_counts, frontier = np.where(is_root, 0.0, np.inf), is_root
    for hop_count in range(1, max_hop_count + 1):
        frontier = (graph @ frontier.astype(np.float64) > 0) & np.isinf(hop_counts)
        if not frontier.any():
            break
        hop_counts[frontier] = hop_count
    return hop_counts
