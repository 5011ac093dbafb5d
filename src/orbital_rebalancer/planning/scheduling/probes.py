"""Control-only positions in the forests, which let suspects rejoin."""

from copy import copy

import msgspec
import numpy as np

from orbital_rebalancer.base.arrays import BoolArray, FloatArray, IntArray, RecordArray
from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.planning.scheduling.budget import compute_radio_energy
from orbital_rebalancer.planning.scheduling.forest import Forest
from orbital_rebalancer.planning.scheduling.links import ROUNDING_MARGIN_S, Links, get_leader_links
from orbital_rebalancer.records.arrays import HOP, HopKind
from orbital_rebalancer.records.schedule import PlannerInput


def build_probe_hops(
    world: World, snapshot: PlannerInput, forest: Forest, spare_wh: FloatArray
) -> RecordArray:
    """Attach the suspects to the forest, and further suspects to those, within the deadline.

    Only suspects depend on a suspect. No satellite spends more than spare_wh on the probes.
    """
    levels = [np.zeros(0, HOP)]
    if not snapshot.silent.any():
        return levels[0]
    is_silent = np.zeros(len(world.node_names), bool)
    is_silent[: world.satellite_count] = snapshot.silent
    without_failures = msgspec.structs.replace(snapshot, failed_links=())
    links = get_leader_links(world, without_failures, snapshot.time_s, forest.deadline_s)
    arrivals_s, departures_s = forest.arrivals_s.copy(), forest.departures_s.copy()
    forest = copy(forest)
    forest.arrivals_s, forest.departures_s = arrivals_s, departures_s
    while len(hops := _attach_leaves(world, links, forest, is_silent, spare_wh, snapshot.epoch)):
        levels.append(hops)
        plans, reports = np.split(hops, 2)
        light_s = world.contacts.rows["light_s"][plans["contact"]]
        arrivals_s[plans["target"]] = plans["end_s"] + light_s + ROUNDING_MARGIN_S
        departures_s[reports["source"]] = reports["start_s"]
        is_silent[plans["target"]] = False
        spare_wh = spare_wh - compute_radio_energy(world, hops)
    return np.concatenate(levels)


def _attach_leaves(
    world: World,
    links: Links,
    forest: Forest,
    is_silent: BoolArray,
    spare_wh: FloatArray,
    epoch: int,
) -> RecordArray:
    """Return the BROADCAST hops, and then the REDUCE hops, of the suspects next to forest.

    The parent rotates with epoch, because the previous one may be across a partition. Failed links
    are used too.
    """
    plan_bits, report_bits = forest.sizes.plans.shared_bits, forest.sizes.reports.shared_bits
    up = links.select(is_silent[links.source])
    up_start_s = np.minimum(up.end_s, forest.departures_s[up.target] - up.light_s)
    up_start_s -= up.compute_durations(report_bits)
    up_start_s[up_start_s < np.maximum(up.start_s, forest.arrivals_s[up.target])] = -np.inf
    departures_s = np.full(len(is_silent), -np.inf)
    np.maximum.at(departures_s, up.source, up_start_s)

    down = links.select(is_silent[links.target])
    down_start_s = np.maximum(down.start_s, forest.arrivals_s[down.source])
    down_end_s = down_start_s + down.compute_durations(plan_bits) + down.light_s
    is_feasible = down_end_s <= np.minimum(down.end_s, departures_s[down.target])
    down_rows = _rotate_choices(down.target, is_feasible.nonzero()[0], epoch)
    down = down.select(down_rows)

    arrivals_s, parents = np.full(len(is_silent), np.inf), np.full(len(is_silent), -1)
    arrivals_s[down.target], parents[down.target] = down_end_s[down_rows], down.source
    is_feasible = up_start_s >= arrivals_s[up.source]
    returns_to_parent = is_feasible & (up.target == parents[up.source])
    is_feasible &= returns_to_parent | ~np.isin(up.source, up.source[returns_to_parent])
    up_rows = _rotate_choices(up.source, is_feasible.nonzero()[0], epoch)
    up = up.select(up_rows)

    no_model = np.zeros(len(down_rows), bool)
    broadcast_hops = down.build_hops(
        HopKind.BROADCAST, down_start_s[down_rows], plan_bits, no_model
    )
    reduce_hops = up.build_hops(HopKind.REDUCE, up_start_s[up_rows], report_bits, no_model)
    costs_wh = compute_radio_energy(world, np.concatenate([broadcast_hops, reduce_hops]))
    can_afford = np.ones(len(is_silent), bool)
    can_afford[: world.satellite_count] = costs_wh <= spare_wh
    kept = can_afford[down.source] & can_afford[down.target] & can_afford[up.target]
    return np.concatenate([broadcast_hops[kept], reduce_hops[kept]])


def _rotate_choices(owners: IntArray, rows: IntArray, epoch: int) -> IntArray:
    """Choose one of each owner's rows, a different one each epoch. Sorted by owner."""
    rows = rows[np.argsort(owners[rows], kind="stable")]
    _, first_positions, counts = np.unique(owners[rows], return_index=True, return_counts=True)
    return np.asarray(rows[first_positions + epoch % counts])
