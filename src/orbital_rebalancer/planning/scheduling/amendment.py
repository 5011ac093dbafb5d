"""The amendment that collects updates again after a relay failed."""

from functools import partial

import numpy as np

from orbital_rebalancer.base.arrays import BoolArray
from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.planning.scheduling.bisection import find_duration
from orbital_rebalancer.planning.scheduling.control_size import reserve_sizes
from orbital_rebalancer.planning.scheduling.epoch import RoundDraft, draft_forest, fit_draft
from orbital_rebalancer.planning.scheduling.forest import ForestSearch
from orbital_rebalancer.records.arrays import TRAINING
from orbital_rebalancer.records.schedule import PlannerInput
from orbital_rebalancer.scenario.schema import Scenario
from orbital_rebalancer.training.cost import RoundCost

COLLECTED_SHARE = 0.95
"""Share of the reachable targets for which the deadline waits."""


def draft_amendment(
    scenario: Scenario,
    world: World,
    snapshot: PlannerInput,
    targets: BoolArray,
    cost: RoundCost,
    max_duration_s: float,
) -> RoundDraft | None:
    """Return the hops that fetch the updates of targets[N], or None if none is in time."""
    ground_s = scenario.ground.round_overhead_s + cost.server_s
    light_s = world.contacts.max_table_light_s
    max_wait_s = min(scenario.training.contact_wait_s + light_s, max_duration_s)
    highest_s = min(
        max_duration_s, 2 * max_wait_s, world.contacts.end_s - snapshot.time_s - ground_s
    )

    def build_draft(search: ForestSearch) -> RoundDraft | None:
        def count_collected(duration_s: float, min_count: float = 0) -> int:
            count = int(targets[search.build_forest(search.start_s + duration_s).members].sum())
            return count if count >= min_count else 0

        if highest_s <= 0 or not (min_count := COLLECTED_SHARE * count_collected(highest_s)):
            return None
        duration_s = find_duration(partial(count_collected, min_count=min_count), 0.1, highest_s)
        forest = search.build_forest(search.start_s + (duration_s or highest_s))
        forest = forest.select_relays(targets)
        forest.deadline_s += ground_s
        return draft_forest(search, forest, np.zeros(0, TRAINING))

    sizes = reserve_sizes(snapshot, cost._replace(broadcast_bits=0.0))
    return fit_draft(ForestSearch(world, snapshot, sizes, max_wait_s), build_draft)
