"""Chooses the leading satellite and its standbys."""

import numpy as np
from scipy.sparse import csr_array
from scipy.sparse.csgraph import breadth_first_order, connected_components

from orbital_rebalancer.base.arrays import FloatArray
from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.planning.scheduling.links import get_links, search_arrivals
from orbital_rebalancer.records.arrays import HOP, TRAINING, TRANSFER
from orbital_rebalancer.records.schedule import PlannerInput, Schedule
from orbital_rebalancer.scenario.schema import Scenario
from orbital_rebalancer.training.cost import RoundCost

ORBIT_PLANNING_RATIO = 4.0
"""A solve on a satellite takes this multiple of planner.planning_s."""

LEASE_BITS = 8 * 20e3
MIN_EPOCH_S = 1e-3
STANDBY_COUNT = 2
STABLE_S = 20.0
MIN_COHORT_COUNT = 40
"""A smaller cohort has no standbys, because they do not train."""


def compute_step_duration(scenario: Scenario, cost: RoundCost) -> float:
    """Return the seconds that the server's step takes on a satellite."""
    return cost.server_s * scenario.ground.flops / scenario.get_satellite_flops()


def build_idle_schedule(
    snapshot: PlannerInput, duration_s: float, successor: int | None
) -> Schedule:
    """Return an epoch without hops, after which successor leads."""
    return Schedule(
        start_s=snapshot.time_s,
        deadline_s=snapshot.time_s + max(duration_s, MIN_EPOCH_S),
        hops=np.zeros(0, HOP),
        training=np.zeros(0, TRAINING),
        sample_counts=np.zeros_like(snapshot.held_counts),
        eligible=np.zeros_like(snapshot.silent),
        transfers=np.zeros(0, TRANSFER),
        planner_state=snapshot.planner_state,
        leader=snapshot.leader,
        successor=successor,
    )


def estimate_handover_arrivals(world: World, snapshot: PlannerInput) -> FloatArray:
    """Return when a lease that leaves snapshot.leader now reaches each node, within one orbit."""
    nodes, start_s = np.arange(len(world.node_names)), snapshot.time_s
    is_root = (
        nodes >= world.satellite_count if snapshot.leader is None else nodes == snapshot.leader
    )
    links = get_links(world, start_s, start_s + float(world.energy.period_s.max()))
    return search_arrivals(np.where(is_root, start_s, np.inf), links, 0.0, LEASE_BITS)[0]


def choose_leader(world: World, snapshot: PlannerInput) -> int:
    """Return the responsive satellite that a lease reaches first."""
    arrivals_s = estimate_handover_arrivals(world, snapshot)[: world.satellite_count]
    return int(np.where(snapshot.silent, np.inf, arrivals_s).argmin())


def choose_successor(world: World, snapshot: PlannerInput, time_s: float) -> int | None:
    """Return a connected satellite with far more spare energy than the leader, or None."""
    if snapshot.leader is None:
        return None
    labels = connected_components(_build_mesh(world, snapshot, time_s, time_s + STABLE_S))[1]
    spare_wh = snapshot.levels_wh - world.energy.get_floors(snapshot.time_s)
    best = int(np.where(labels == labels[snapshot.leader], spare_wh, -np.inf).argmax())
    is_drained = spare_wh[snapshot.leader] < min(spare_wh[best] / 4, 1.0)
    return best if is_drained and best != snapshot.leader else None


def choose_standbys(world: World, snapshot: PlannerInput, round_s: float) -> tuple[int, ...]:
    """Return peers that stay connected to the leader: previous standbys, then the nearest."""
    if snapshot.leader is None:
        return ()
    mesh = _build_mesh(world, snapshot, snapshot.time_s, snapshot.time_s + round_s + STABLE_S)
    peers = breadth_first_order(mesh, snapshot.leader, return_predecessors=False)[1:].tolist()
    peers.sort(key=lambda peer: peer not in snapshot.standbys)
    is_large = len(peers) >= min(MIN_COHORT_COUNT, max(world.satellite_count // 2, 10))
    return tuple(peers[:STANDBY_COUNT]) if is_large else ()


def _build_mesh(world: World, snapshot: PlannerInput, start_s: float, end_s: float) -> csr_array:
    count, links = world.satellite_count, get_links(world, start_s, end_s, snapshot.failed_links)
    links = links.select(np.maximum(links.source, links.target) < count)
    is_usable = ~snapshot.silent[links.source] & ~snapshot.silent[links.target]
    links = links.select(is_usable & (links.start_s <= start_s) & (links.end_s >= end_s))
    return csr_array((links.rate_bps, (links.source, links.target)), shape=(count, count))
