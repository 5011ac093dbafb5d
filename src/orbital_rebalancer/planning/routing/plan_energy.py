"""The energy of a flow plan, and the part of it that a budget pays for."""

from itertools import chain

import numpy as np
from msgspec.structs import replace

from orbital_rebalancer.base.arrays import FloatArray, RecordArray
from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.planning.routing.flow_plan import FlowPlan
from orbital_rebalancer.planning.scheduling.budget import sum_radio_energy


def get_contact_rows(world: World, paths: list[tuple[int, ...]], time_s: float) -> RecordArray:
    """Return the rows of the contacts in paths, which start before time_s."""
    if paths:
        # A planner in a new process has not generated these contacts yet.
        world.contacts.get_overlapping(time_s, time_s)
    return world.contacts.rows.take(np.fromiter(chain.from_iterable(paths), int))


def compute_plan_energy(world: World, tile_bytes: float, plan: FlowPlan) -> FloatArray:
    """Return the watt-hours that the plan's routes cost each satellite."""
    paths = [route.contacts for route in plan.routes]
    rows = get_contact_rows(world, paths, plan.look_ahead_end_s)
    tile_counts = np.array([route.tile_count for route in plan.routes for _ in route.contacts])
    durations_s = tile_counts * 8 * tile_bytes / rows["rate_bps"]
    return sum_radio_energy(world, rows["source"], rows["target"], durations_s)


def scale_plan(
    world: World, tile_bytes: float, plan: FlowPlan, max_wh: float, uses_remainders: bool
) -> FlowPlan:
    """Reduce all routes by one factor, so that plan costs at most max_wh.

    If uses_remainders, what a route leaves by rounding down to whole tiles goes to the next.
    """
    if (energy_wh := float(compute_plan_energy(world, tile_bytes, plan).sum())) <= max_wh:
        return plan
    share, remainder_wh, routes = max_wh / energy_wh, 0.0, []
    for route in plan.routes:
        part = replace(plan, routes=(route,))
        route_wh = float(compute_plan_energy(world, tile_bytes, part).sum())
        tile_wh = max(route_wh / route.tile_count, 1e-30)
        count, remainder_wh = divmod(uses_remainders * remainder_wh + share * route_wh, tile_wh)
        routes.append(replace(route, tile_count=min(int(count), route.tile_count)))
    return replace(plan, routes=tuple(route for route in routes if route.tile_count))
