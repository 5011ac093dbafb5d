"""The baseline nearest-balanced."""

import msgspec
import numpy as np

from orbital_rebalancer.planning.demand import Demand, PolicyContext

FLOOR_COUNT = 100


def compute_nearest_demand(context: PolicyContext) -> Demand:
    """Return the demand of floor:100, served by the nearest balanced satellite whatever the load.

    A satellite is balanced if it started above the floor in every class. A class that no balanced
    satellite can spare comes from the nearest satellite that can.
    """
    surpluses = context.held_counts - FLOOR_COUNT
    is_balanced = context.initial_counts.min(1) > FLOOR_COUNT
    is_exhausted = ~(surpluses[is_balanced] > 0).any(0)
    offer_counts = np.where(is_balanced[:, None] | is_exhausted, surpluses, 0)
    demand = Demand.from_counts(context.held_counts, -surpluses, offer_counts)
    return msgspec.structs.replace(demand, ignores_load=True)
