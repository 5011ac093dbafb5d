"""Control-only positions in the forests, which let suspects rejoin."""

import msgspec
import numpy as np

from orbital_rebalancer.base.arrays import BoolArray, FloatArray, IntArray, RecordArray
from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.planning.scheduling.budget import compute_radio_energy
from orbital_rebalancer.planning.scheduling.forest import Forest
from orbital_rebalancer.planning.scheduling.links import Links, get_leader_links
from orbital_rebalancer.records.arrays import HOP, HopKind
from orbital_rebalancer.records.schedule import PlannerInput


def build_probe_hops(
    world: World, snapshot: PlannerInput, forest: Forest, spare_wh: FloatArray
) -> RecordArray:
    """Attach the suspects to the forest, and further suspects to those, within the deadline.

    Only suspects depend on a suspect. No satellite spends more than spare_wh on the probes. They
    use failed links if they must. The parent rotates, since the last may be across a partition.
    """
    levels, station_count = [np.zeros(0, HOP)], len(world.node_names) - world.satellite_count
    if not snapshot.silent.any():
        return levels[0]
    is_silent = np.pad(snapshot.silent, (0, station_count))
    without_failures = msgspec.structs.replace(snapshot, failed_links=())
    links = get_leader_links(world, without_failures, snapshot.time_s, forest.deadline_s)
    working_contacts = get_leader_links(world, snapshot, snapshot.time_s, forest.deadline_s).contact
    arrivals_s, departures_s = forest.arrivals_s.copy(), forest.departures_s.copy()
    plan_bits, report_bits = forest.sizes.plans.shared_bits, forest.sizes.reports.shared_bits
    while len(levels) == 1 or len(levels[-1]):
        up = links.select(is_silent[links.source])
        up_start_s = np.minimum(up.end_s, departures_s[up.target] - up.light_s)
        up_start_s -= up.compute_durations(report_bits)
        up_start_s[up_start_s < np.maximum(up.start_s, arrivals_s[up.target])] = -np.inf
        latest_s = np.full(len(is_silent), -np.inf)
        np.maximum.at(latest_s, up.source, up_start_s)

        down = links.select(is_silent[links.target])
        down = down._replace(start_s=np.maximum(down.start_s, arrivals_s[down.source]))
        down_end_s = down.start_s + down.compute_durations(plan_bits) + down.light_s
        is_feasible = down_end_s <= np.minimum(down.end_s, latest_s[down.target])
        is_feasible = _prefer_working(down, down.target, is_feasible, working_contacts)
        rows = _rotate_choices(down.target, is_feasible.nonzero()[0], snapshot.epoch)
        down, (ready_s, parents) = down.select(rows), np.full((2, len(is_silent)), np.inf)
        ready_s[down.target], parents[down.target] = down_end_s[rows], down.source

        is_feasible = up_start_s >= ready_s[up.source]
        is_feasible = _prefer_working(up, up.source, is_feasible, working_contacts)
        returns_to_parent = is_feasible & (up.target == parents[up.source])
        is_feasible &= returns_to_parent | ~np.isin(up.source, up.source[returns_to_parent])
        rows = _rotate_choices(up.source, is_feasible.nonzero()[0], snapshot.epoch)
        plans = down.build_hops(HopKind.BROADCAST, down.start_s, plan_bits, False)
        reports = up.select(rows).build_hops(HopKind.REDUCE, up_start_s[rows], report_bits, False)

        costs_wh = compute_radio_energy(world, np.concatenate([*levels, plans, reports]))
        has_deficit = np.pad(costs_wh > spare_wh, (0, station_count))
        is_kept = ~has_deficit[[down.source, down.target, reports["target"]]].any(0)
        levels.append(np.concatenate([plans[is_kept], reports[is_kept]]))
        is_silent[probed := down.target[is_kept]] = False
        arrivals_s[probed], departures_s[probed] = ready_s[probed], reports["start_s"][is_kept]
    return np.concatenate(levels)


def _prefer_working(
    links: Links, owners: IntArray, is_feasible: BoolArray, working_contacts: IntArray
) -> BoolArray:
    """Return is_feasible without the failed links of the owners that have another one."""
    is_working = is_feasible & np.isin(links.contact, working_contacts)
    return np.asarray(is_working | (is_feasible & ~np.isin(owners, owners[is_working])))


def _rotate_choices(owners: IntArray, rows: IntArray, epoch: int) -> IntArray:
    """Choose one of each owner's rows, a different one each epoch. Sorted by owner."""
    rows = rows[np.argsort(owners[rows], kind="stable")]
    _, first_positions, counts = np.unique(owners[rows], return_index=True, return_counts=True)
    return np.asarray(rows[first_positions + epoch % counts])
