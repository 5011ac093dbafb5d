"""Tiles that travel with the leader, to the satellites that will train along its path.

The path search decides that they move. This module routes them, for one interval at a time.
"""

import heapq
from collections import defaultdict

import numpy as np

from orbital_rebalancer.base.arrays import FloatArray, IntArray
from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.planning.leader_path import LeaderPath
from orbital_rebalancer.planning.routing.flow_plan import FlowPlan, Route
from orbital_rebalancer.planning.scheduling.forest import Forest
from orbital_rebalancer.planning.scheduling.links import get_links
from orbital_rebalancer.planning.timeline import build_timeline
from orbital_rebalancer.records.move_reason import MoveReason
from orbital_rebalancer.records.schedule import PlannerInput

LINK_SHARE = 0.8
"""Share of a link's time that tiles may fill. Models and checkpoints need the rest."""

MIN_OPEN_SHARE = 0.2
"""A link that is open for less of the epoch is not used."""

OVERRUN_SHARE = 0.2
"""A third of the tiles is kept for the case that the job takes this much longer than predicted."""

BATCHES_PER_LINK = 5
MAX_ROUTE_COUNT = 60
SLOT_COUNT = 96


def plan_supply(
    world: World, snapshot: PlannerInput, path: LeaderPath, forest: Forest, tile_bits: float
) -> FlowPlan:
    """Return routes among the members of forest that equalize the future draws per tile."""
    start_s, end_s = snapshot.time_s, forest.deadline_s
    links = get_links(world, start_s, end_s, snapshot.failed_links).delay_until(forest.arrivals_s)
    open_s = np.minimum(links.end_s, forest.departures_s[links.target]) - links.start_s
    is_usable = links.is_crosslink(world.satellite_count)
    is_usable &= open_s >= MIN_OPEN_SHARE * (end_s - start_s)
    if not is_usable.any():
        return FlowPlan()
    capacities = np.ceil(LINK_SHARE * open_s * links.rate_bps / tile_bits)[is_usable].astype(int)
    links = links.select(is_usable)
    free_counts = dict(zip(links.contact.tolist(), capacities.tolist(), strict=True))
    inbound: dict[int, list[tuple[int, int]]] = defaultdict(list)
    for contact, source, target in np.column_stack(links[:3]).tolist():
        inbound[target].append((contact, source))
    draws, counts = _count_future_draws(world, snapshot, path, forest), snapshot.held_counts.copy()
    max_batch_count = max(int(np.median(capacities)) // BATCHES_PER_LINK, 1)

    def find_route(target: int, class_index: int) -> Route | None:
        """Search breadth-first for a source whose tiles would be drawn far less often."""
        held, needed = counts[:, class_index], draws[:, class_index]
        queue: list[tuple[int, tuple[int, ...]]] = [(target, ())]
        visited = {target}
        for node, contacts in queue:
            share = needed[target] / (needed[target] + needed[node])
            count = int(min(share * (held[target] + held[node]), needed[target]) - held[target])
            if contacts and count >= min(max_batch_count, 1 + held[target] / 4):
                count = min(count, max_batch_count, *(free_counts[row] for row in contacts))
                return Route(len(routes), node, target, class_index, count, contacts)
            for contact, source in inbound[node]:
                if source not in visited and free_counts[contact]:
                    visited.add(source)
                    queue.append((source, (contact, *contacts)))
        return None

    def rank_request(target: int, class_index: int) -> tuple[float, int, int]:
        cell = target, class_index
        return float((counts[cell] + max_batch_count) / draws[cell]), target, class_index

    routes: list[Route] = []
    requests = sorted(rank_request(*cell) for cell in np.argwhere(draws >= counts + 1).tolist())
    while requests and len(routes) < MAX_ROUTE_COUNT:
        _, target, class_index = heapq.heappop(requests)
        if route := find_route(target, class_index):
            routes.append(route)
            counts[[route.source, target], class_index] += (-route.tile_count, route.tile_count)
            for contact in route.contacts:
                free_counts[contact] -= route.tile_count
            heapq.heappush(requests, rank_request(target, class_index))
    return FlowPlan(routes=tuple(routes), end_s=end_s, look_ahead_end_s=end_s)


def _count_future_draws(
    world: World, snapshot: PlannerInput, path: LeaderPath, forest: Forest
) -> FloatArray:
    """Return the samples[N, C] that each member of forest will draw, or carry tiles for.

    A satellite that joins the cohort later gets its tiles from the leader of that time.
    """
    end_s = max(path.milestones_s[-1], forest.deadline_s)
    milestones_s = np.append(path.milestones_s, end_s * (1 + OVERRUN_SHARE * np.arange(1, 5) / 4))
    span_s = min(milestones_s[-1] - snapshot.time_s, world.energy.period_s.max())
    timeline = build_timeline(world, snapshot, span_s, SLOT_COUNT)
    leaders = path.get_leaders(np.maximum(timeline.bounds_s[:-1], path.starts_s[0]))
    assert snapshot.leader is not None
    leaders[0] = snapshot.leader
    is_member = timeline.labels == timeline.labels[np.arange(SLOT_COUNT), leaders, None]
    progress = np.interp(timeline.bounds_s, milestones_s, np.linspace(0, 1, len(milestones_s)))
    speeds = is_member * world.tiles_per_s
    totals = (
        np.diff(progress) / (progress[-1] - progress[0]) @ (speeds / speeds.sum(1, keepdims=True))
    )
    carriers: IntArray = np.full(world.satellite_count, -1)
    carriers[forest.members], carrier = forest.members, int(leaders[0])
    for leader, members in zip(leaders.tolist(), is_member, strict=True):
        carrier = carriers[leader] if carriers[leader] >= 0 else carrier
        carriers[members & (carriers < 0)] = carrier
    draws = path.stock_count * totals[:, None] * snapshot.held_counts.any(0)
    is_later = carriers != np.arange(len(carriers))
    result = draws * ~is_later[:, None]
    np.add.at(result, carriers[is_later], np.maximum(draws - snapshot.held_counts, 0)[is_later])
    return np.asarray(result)


def explain_supply(
    snapshot: PlannerInput, path: LeaderPath, algorithm: str, tile_wh: float
) -> MoveReason:
    """Return why path has a stock. Each tile is assumed to cost tile_wh for each leader."""
    tile_count = round(path.stock_count * snapshot.held_counts.shape[1])
    return MoveReason(
        time_s=snapshot.time_s,
        floor_count=round(path.stock_count),
        receiver_count=len(set(path.leaders)),
        tile_count=tile_count,
        unmoved_algorithm=algorithm,
        unmoved_remaining_s=path.unmoved_finish_s - snapshot.time_s,
        algorithm=algorithm,
        gain_s=path.unmoved_finish_s - path.finish_s,
        cost_s=0.0,
        energy_wh=tile_count * len(path.leaders) * tile_wh,
        delivery_s=path.milestones_s[-1] - snapshot.time_s,
    )
