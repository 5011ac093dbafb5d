"""What the server's step costs a satellite, and the standbys that repeat it."""

import msgspec
import numpy as np
from scipy.sparse import csr_array
from scipy.sparse.csgraph import connected_components, dijkstra

from orbital_rebalancer.base.arrays import BoolArray, FloatArray, IntArray
from orbital_rebalancer.constellation.income import HOUR_S
from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.planning.scheduling.budget import BatteryAllocation
from orbital_rebalancer.planning.scheduling.links import get_links
from orbital_rebalancer.records.lease_rules import STANDBY_COUNT as STANDBY_COUNT
from orbital_rebalancer.records.schedule import PlannerInput
from orbital_rebalancer.training.cost import RoundCost

REPLICATION_S = 10.0
"""A standby stays connected to the leader for this long after the round."""

MIN_COHORT_COUNT = 40
MIN_SMALL_COHORT_COUNT = 10
"""Standbys do not train, so they need that many peers, or half of the fleet and this many."""

MAX_SPEED_SHARE = 1 / 8
"""Nor is a satellite a standby if it has more than this share of its peers' tiles_per_s."""

PARCEL_HOP_COUNT = 5
MAX_PARCEL_WH = 0.2
"""A leading satellite does not know of recent parcels, and allows for that many model hops."""

STANDBY_ROUND_COUNT = 15
"""Standbys and their relays have the energy for this many rounds in that role."""

HYSTERESIS_HOP_COUNT = 3
"""A standby keeps its role unless another satellite is over this many hops nearer."""

MAX_REMOTE_HOP_COUNT = 3
"""While satellites fail, the last standby may be this far from the leader."""


def compute_role_energy(world: World, budget: BatteryAllocation, cost: RoundCost) -> FloatArray:
    """Return the watt-hours that a round would cost each satellite as the leader or a standby."""
    step_wh = cost.step_s * world.energy.compute_w / HOUR_S
    return np.asarray(step_wh + budget.mesh_leaf_wh)


def reserve_roles(
    world: World,
    budget: BatteryAllocation,
    snapshot: PlannerInput,
    cost: RoundCost,
    round_s: float,
    is_direct: bool = False,
) -> tuple[PlannerInput, tuple[int, ...]]:
    """Return snapshot without the energy and the trainers that leading takes, and the standbys."""
    leader, deadline_s = snapshot.leader, snapshot.time_s + round_s
    spare_wh = budget.compute_spare_energy(snapshot, min(deadline_s, world.energy.end_s))
    can_afford = spare_wh >= STANDBY_ROUND_COUNT * compute_role_energy(world, budget, cost)
    standbys = () if is_direct else choose_standbys(world, snapshot, deadline_s, can_afford)
    levels_wh = snapshot.levels_wh - np.minimum(PARCEL_HOP_COUNT * budget.leaf_wh, MAX_PARCEL_WH)
    step_s, held_counts = cost.step_s, snapshot.held_counts.copy()
    levels_wh[leader] -= step_s * world.energy.compute_w[leader] / HOUR_S
    held_counts[list(standbys)] = 0
    # A large cohort can spare its leader's samples, but not the energy for its next steps.
    held_counts[leader] *= not standbys or can_afford[leader]
    return msgspec.structs.replace(snapshot, levels_wh=levels_wh, held_counts=held_counts), standbys


def choose_standbys(
    world: World,
    snapshot: PlannerInput,
    deadline_s: float,
    can_afford: BoolArray,
    may_recruit: bool = True,
) -> tuple[int, ...]:
    """Return the nearest satellites of can_afford[N] whose classes and speed can be spared."""
    assert snapshot.leader is not None
    count, end_s = world.satellite_count, deadline_s + REPLICATION_S
    links = get_links(world, deadline_s, end_s, snapshot.failed_links)
    links = links.select(links.is_crosslink(count))
    is_open = (links.start_s <= deadline_s) & (links.end_s >= end_s)
    links = links.select(is_open & ~snapshot.silent[links.target])
    mesh = csr_array((links.rate_bps, (links.source, links.target)), shape=(count, count))
    is_peer = np.isfinite(dijkstra(mesh, indices=[snapshot.leader], unweighted=True)[0])
    if is_peer.sum() < min(MIN_COHORT_COUNT, max(count // 2, MIN_SMALL_COHORT_COUNT)):
        return ()
    is_redundant = (4 * snapshot.held_counts <= snapshot.held_counts[is_peer].sum(0)).all(1)
    is_redundant &= world.tiles_per_s <= MAX_SPEED_SHARE * world.tiles_per_s[is_peer].sum()
    # A standby that only the leader links to the others would take over among a few satellites.
    is_indirect = (links.source != snapshot.leader) & (links.target != snapshot.leader)
    ends = links.source[is_indirect], links.target[is_indirect]
    groups = connected_components(csr_array((links.rate_bps[is_indirect], ends), mesh.shape))[1]
    group_sizes = np.bincount(groups)[groups] * is_peer
    is_redundant &= 2 * group_sizes >= group_sizes.max()
    # A drained relay would refuse the sums, and the standby would take over without a failure.
    links = links.select(can_afford[links.target])
    mesh = csr_array((links.rate_bps, (links.source, links.target)), shape=(count, count))
    hop_counts = dijkstra(mesh, indices=[snapshot.leader], unweighted=True)[0]
    is_candidate = np.isfinite(hop_counts) & (hop_counts > 0) & is_redundant
    is_candidate[list({*snapshot.unconfirmed} - {*snapshot.standbys})] = False
    is_candidate &= may_recruit | np.isin(np.arange(count), snapshot.standbys)
    hop_counts[list(snapshot.standbys)] -= HYSTERESIS_HOP_COUNT + 0.5
    order = hop_counts.argsort(kind="stable")
    order = order[is_candidate[order]]
    if snapshot.silent.any() and len(order) > STANDBY_COUNT:
        order[STANDBY_COUNT - 1] = _choose_remote_standby(world, snapshot, order, hop_counts)
        # A new standby takes over later, since it first needs the state. It must not delay another.
        return tuple(
            sorted(order[:STANDBY_COUNT].tolist(), key=lambda node: node not in snapshot.standbys)
        )
    return tuple(order[:STANDBY_COUNT].tolist())


def _choose_remote_standby(
    world: World, snapshot: PlannerInput, order: IntArray, hop_counts: FloatArray
) -> int:
    """Return the last standby: a near candidate whose plane is far from those of the other roles.

    A partition that cuts off the leader usually includes the planes beside its own.
    """
    others, candidates = np.split(order, [STANDBY_COUNT - 1])
    max_hop_count = max(hop_counts[candidates[0]], MAX_REMOTE_HOP_COUNT)
    candidates, planes = candidates[hop_counts[candidates] <= max_hop_count], world.plane_indices
    offsets = abs(planes[candidates, None] - planes[np.array([snapshot.leader, *others])])
    offsets = np.minimum(offsets, planes.max() + 1 - offsets).min(1)
    return int(candidates[(offsets * (1 + np.isin(candidates, snapshot.standbys))).argmax()])
