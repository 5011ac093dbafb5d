"""What a satellite's processor really finishes under faults of the kind slow_processor."""

from collections.abc import Callable

from orbital_rebalancer.constellation.true_rates import FactorProfile
from orbital_rebalancer.records.recipe import Recipe
from orbital_rebalancer.training.cost import RoundCost

_TOLERANCE_S = 1e-9


def count_finished_samples(
    factors: FactorProfile,
    tiles_per_s: float,
    compute_cost: Callable[[Recipe], RoundCost],
    recipe: Recipe,
    start_s: float,
    end_s: float,
) -> int | None:
    """Return None if the processor has its nominal speed throughout the interval."""
    if (factor := factors.compute_mean(start_s, end_s)) == 1:
        return None
    cost, work = compute_cost(recipe), (factor * (end_s - start_s) + _TOLERANCE_S) * tiles_per_s
    return int(cost.count_samples(work))
