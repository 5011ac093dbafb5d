"""The baselines that move nothing: none and free."""

import numpy as np

from orbital_rebalancer.planning.demand import Demand, PolicyContext


class NonePolicy:
    """Trains on the initial placement."""

    def compute_demand(self, context: PolicyContext) -> Demand:
        shape = (*context.held_counts.shape, 0)
        counts, values_s = np.zeros(shape, np.int64), np.zeros(shape)
        return Demand(
            request_counts=counts,
            request_gains_s=values_s,
            offer_counts=counts,
            offer_losses_s=values_s,
        )


class FreePolicy(NonePolicy):
    """A reference bound: the run is provisioned with balanced data, at no cost."""
