"""Tiles that travel with the leader, to the satellites that will train along its path.

The path search decides that they move. This module routes them, for one interval at a time.
"""

import heapq
from collections import defaultdict

import numpy as np

from orbital_rebalancer.base.arrays import FloatArray, IntArray
from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.planning.leadership.leader_path import LeaderPath
from orbital_rebalancer.planning.leadership.subnets import find_subnets, sum_groups
from orbital_rebalancer.planning.leadership.timeline import build_timeline
from orbital_rebalancer.planning.regional_tiles import limit_offers
from orbital_rebalancer.planning.routing.flow_plan import FlowPlan, Route
from orbital_rebalancer.planning.scheduling.forest import Forest
from orbital_rebalancer.planning.scheduling.links import get_links
from orbital_rebalancer.prediction.coverage import RegionMap
from orbital_rebalancer.records.schedule import PlannerInput

LINK_SHARE = 0.8
"""Share of a link's time that tiles may fill. Models and checkpoints need the rest."""

OVERRUN_SHARE = 0.2
"""The carried tiles are divided as if the job took this much longer than predicted."""

BATCHES_PER_LINK = 5
MAX_ROUTE_COUNT = 60
SLOT_COUNT = 96


def plan_supply(
    world: World,
    snapshot: PlannerInput,
    path: LeaderPath,
    forest: Forest,
    tile_bits: float,
    region_map: RegionMap | None = None,
) -> FlowPlan:
    """Return routes among the members of forest that equalize the future draws per tile."""
    start_s, end_s = snapshot.time_s, forest.deadline_s
    links = get_links(world, start_s, end_s, snapshot.failed_links).delay_until(forest.arrivals_s)
    open_s = np.minimum(links.end_s, forest.departures_s[links.target]) - links.start_s
    is_usable = links.is_crosslink(world.satellite_count) & (open_s > 0)
    if not is_usable.any():
        return FlowPlan()
    capacities = np.ceil(LINK_SHARE * open_s * links.rate_bps / tile_bits)[is_usable].astype(int)
    links = links.select(is_usable)
    free_counts = dict(zip(links.contact.tolist(), capacities.tolist(), strict=True))
    inbound: dict[int, list[tuple[int, int]]] = defaultdict(list)
    for contact, source, target in np.column_stack(links[:3]).tolist():
        inbound[target].append((contact, source))
    max_batch_count = max(int(np.median(capacities)) // BATCHES_PER_LINK, 1)
    draws, ranks = _count_future_draws(world, snapshot, path)
    counts = snapshot.held_counts.copy()
    available_counts = limit_offers(
        region_map, counts, forest.members, path.carried_tile_count
    ).tolist()

    def find_route(group: int, class_index: int) -> Route | None:
        """Search breadth-first for a source whose tiles would be drawn far less often."""
        targets = forest.members[groups[forest.members] == group].tolist()
        queue: list[tuple[int, int, tuple[int, ...]]] = [(x, x, ()) for x in targets]
        visited, held = set(targets), group_counts[:, class_index]
        for node, target, contacts in queue:
            # Tiles for later subnets only move forward along the path.
            needed = group_draws[group, int(ranks[target] >= ranks[node])]
            kept = group_draws[groups[node], int(ranks[node] >= ranks[target])]
            share = min((held[group] + held[groups[node]]) / (needed + kept + 1e-9), 1)
            count, limit = int(share * needed - held[group]), available_counts[node][class_index]
            if contacts and limit and count >= min(max_batch_count, 1 + held[group] / 4):
                count = min(count, limit, max_batch_count, *(free_counts[row] for row in contacts))
                return Route(len(routes), node, target, class_index, count, contacts)
            for contact, source in inbound[node]:
                if source not in visited and free_counts[contact]:
                    visited.add(source)
                    queue.append((source, target, (contact, *contacts)))
        return None

    def rank_request(group: int, class_index: int) -> tuple[float, int, int]:
        count = group_counts[group, class_index] + max_batch_count
        return float(count / group_draws[group, 1]), group, class_index

    routes: list[Route] = []
    # The links between subnets are the bottleneck, so whole subnets are served first.
    for groups in find_subnets(world), np.arange(world.satellite_count):
        group_counts, group_draws = sum_groups(groups, counts), sum_groups(groups, draws)
        is_short = (group_draws[:, 1:] >= group_counts + 1) & counts[forest.members].any(0)
        is_short &= np.isin(np.arange(len(is_short)), groups[forest.members])[:, None]
        requests = sorted(rank_request(*cell) for cell in np.argwhere(is_short).tolist())
        while requests and len(routes) < MAX_ROUTE_COUNT:
            _, group, class_index = heapq.heappop(requests)
            if route := find_route(group, class_index):
                routes.append(route)
                ends, changes = [route.source, route.target], (-route.tile_count, route.tile_count)
                counts[ends, class_index] += changes
                group_counts[groups[ends], class_index] += changes
                available_counts[route.source][class_index] -= route.tile_count
                for contact in route.contacts:
                    free_counts[contact] -= route.tile_count
                heapq.heappush(requests, rank_request(group, class_index))
    return FlowPlan(routes=tuple(routes), end_s=end_s, look_ahead_end_s=end_s)


def _count_future_draws(
    world: World, snapshot: PlannerInput, path: LeaderPath
) -> tuple[FloatArray, IntArray]:
    """Divide path.carried_tile_count in proportion to the samples that each satellite will draw.

    In the second column of the draws[N, 2], a subnet's last leader also has those of later subnets.
    The ranks[N] order the subnets along the path, and are -1 for the others.
    """
    span_s = (1 + OVERRUN_SHARE) * max(path.finish_s, snapshot.time_s + 1) - snapshot.time_s
    subnets, span_s = find_subnets(world), min(span_s, world.energy.period_s.max())
    timeline = build_timeline(world, snapshot, span_s, SLOT_COUNT)
    leaders = path.get_leaders(np.maximum(timeline.bounds_s[:-1], path.starts_s[0]))
    assert snapshot.leader is not None
    leaders[0] = snapshot.leader
    is_member = timeline.labels == timeline.labels[np.arange(SLOT_COUNT), leaders, None]
    speeds, slot_draw_count = is_member * world.tiles_per_s, path.carried_tile_count / SLOT_COUNT
    own_draws = slot_draw_count * (speeds / speeds.sum(1, keepdims=True)).sum(0)
    draws, ranks = np.column_stack([own_draws, own_draws]), np.full(len(subnets), -1)
    for subnet, slot in zip(*np.unique(subnets[leaders], return_index=True), strict=True):
        is_peer = subnets == subnet
        gateway = leaders[slot + is_peer[leaders[slot:]].cumprod().sum() - 1]
        draws[gateway, 1] += max(slot_draw_count * (SLOT_COUNT - slot) - is_peer @ own_draws, 0)
        ranks[is_peer] = slot
    return draws, ranks
