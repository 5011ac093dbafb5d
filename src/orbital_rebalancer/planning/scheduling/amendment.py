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
from orbital_rebalancer.planning.scheduling.forest import CONTROL_BITS, Forest, ForestSearch
from orbital_rebalancer.planning.scheduling.links import get_links
from orbital_rebalancer.records.arrays import TRAINING, TRANSFER
from orbital_rebalancer.records.schedule import PlannerInput, Schedule
from orbital_rebalancer.scenario.schema import TrainingSettings

COLLECTED_SHARE = 0.95
"""Share of the reachable targets for which the deadline waits."""


def schedule_amendment(
    training: TrainingSettings,
    world: World,
    snapshot: PlannerInput,
    targets: BoolArray,
    max_duration_s: float,
) -> Schedule | None:
    """Return the hops that fetch the updates of targets[N], or None if none is in time."""
    if snapshot.time_s >= world.contacts.end_s:
        return None
    model_bits, max_wait_s = 8 * training.model_bytes, training.max_contact_wait_s
    links = get_links(world, snapshot.time_s, snapshot.time_s + max_wait_s, snapshot.failed_links)
    roles = assign_roles(world, snapshot, links, model_bits / 2)
    no_training = np.zeros(0, TRAINING)
    while True:
        search = ForestSearch(world, snapshot, roles, CONTROL_BITS, model_bits, max_wait_s)
        forest = _find_forest(search, targets, min(max_duration_s, 2 * max_wait_s))
        if forest is None:
            return None
        hops = forest.build_hops(np.zeros_like(targets), targets, model_bits)
        margins_wh = compute_margins(world, snapshot, forest.deadline_s, hops, no_training)
        overdrawn = (margins_wh < 0) & np.isfinite(forest.arrivals_s[: len(targets)])
        if not overdrawn.any():
            return Schedule(
                start_s=snapshot.time_s,
                deadline_s=forest.deadline_s,
                hops=hops,
                training=no_training,
                sample_counts=np.zeros_like(snapshot.held_counts),
                eligible=np.zeros_like(targets),
                transfers=np.zeros(0, TRANSFER),
                planner_state=snapshot.planner_state,
            )
        roles = roles.demote(overdrawn)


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
    return build_forest(duration_s).prune(targets)
