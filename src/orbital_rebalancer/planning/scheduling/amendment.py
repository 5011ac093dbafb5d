"""The amendment that collects updates again after a relay failed."""

import math
from functools import cache

import numpy as np

from orbital_rebalancer.base.arrays import BoolArray
from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.planning.scheduling.bisection import (
    extend_for_stragglers,
    find_shortest_duration,
)
from orbital_rebalancer.planning.scheduling.budget import assign_roles, compute_margins
from orbital_rebalancer.planning.scheduling.control_size import has_control_capacity, reserve_sizes
from orbital_rebalancer.planning.scheduling.forest import Forest, ForestSearch
from orbital_rebalancer.planning.scheduling.links import get_links
from orbital_rebalancer.records.arrays import TRAINING, TRANSFER
from orbital_rebalancer.records.schedule import PlannerInput, Schedule
from orbital_rebalancer.scenario.schema import Scenario
from orbital_rebalancer.training.cost import RoundCost

COLLECTED_SHARE = 0.95
"""Share of the reachable targets for which the deadline waits."""


def schedule_amendment(
    scenario: Scenario,
    world: World,
    snapshot: PlannerInput,
    targets: BoolArray,
    cost: RoundCost,
    max_duration_s: float,
) -> Schedule | None:
    """Return the hops that fetch the updates of targets[N], or None if none is in time."""
    ground_s = scenario.ground.round_overhead_s + cost.server_s
    light_s = world.contacts.max_table_light_s
    max_wait_s = min(scenario.training.contact_wait_s + light_s, max_duration_s)
    highest_s = min(
        max_duration_s, 2 * max_wait_s, world.contacts.end_s - snapshot.time_s - ground_s
    )
    if highest_s <= 0:
        return None
    links = get_links(world, snapshot.time_s, snapshot.time_s + max_wait_s, snapshot.failed_links)
    roles = assign_roles(world, snapshot, links, cost.update_bits / 2)
    sizes = reserve_sizes(snapshot, cost._replace(broadcast_bits=0.0))
    training, transfers = np.zeros(0, TRAINING), np.zeros(0, TRANSFER)
    while True:
        search = ForestSearch(world, snapshot, roles, sizes, max_wait_s)
        forest = _find_forest(search, targets, highest_s)
        if forest is None:
            return None
        deadline_s = forest.deadline_s + ground_s
        margins_wh = compute_margins(world, snapshot, deadline_s, forest.hops, training)
        exceeds_energy_budget = (margins_wh < 0) & np.isfinite(forest.arrivals_s[: len(targets)])
        if exceeds_energy_budget.any():
            roles = roles.restrict_roles(exceeds_energy_budget)
        elif not has_control_capacity(snapshot, sizes, targets, forest.hops, transfers):
            sizes = sizes.double_control_bits()
        else:
            return Schedule(
                start_s=snapshot.time_s,
                deadline_s=deadline_s,
                hops=forest.hops,
                training=training,
                sample_counts=np.zeros_like(snapshot.held_counts),
                eligible=np.zeros_like(targets),
                transfers=transfers,
                planner_state=snapshot.planner_state,
            )


def _find_forest(search: ForestSearch, targets: BoolArray, highest_s: float) -> Forest | None:
    @cache
    def build_forest(duration_s: float) -> Forest:
        return search.build_forest(search.start_s + duration_s)

    def count_collected(duration_s: float) -> int:
        return int(targets[build_forest(duration_s).members].sum())

    required_count = math.ceil(COLLECTED_SHARE * count_collected(highest_s))
    if required_count == 0:
        return None
    duration_s = find_shortest_duration(
        lambda trial_s: count_collected(trial_s) >= required_count, 0.1, highest_s
    )
    duration_s = extend_for_stragglers(count_collected, duration_s or highest_s)
    return build_forest(duration_s).select_satellites(np.zeros_like(targets), targets, targets)
