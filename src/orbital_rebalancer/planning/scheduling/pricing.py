"""Whether a watt-hour goes to moving tiles or to training."""

from typing import NamedTuple

import numpy as np

from orbital_rebalancer.base.arrays import FloatArray
from orbital_rebalancer.constellation.income import HOUR_S
from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.planning.scheduling.budget import EnergyBudget
from orbital_rebalancer.records.schedule import PlannerInput

LOOKAHEAD_POINT_COUNT = 8

LOOKAHEAD_MARGIN = 1.3
"""Training energy is kept for this multiple of the predicted remaining time."""


class RemainingWorkEstimate(NamedTuple):
    """The expected rest of the run at the current placement."""

    round_s: float
    remaining_s: float
    sample_total: float
    """Samples a round of a satellite that is not short of time, energy or tiles."""


def compute_surplus_energy(
    world: World,
    budget: EnergyBudget,
    snapshot: PlannerInput,
    remaining_work: RemainingWorkEstimate,
    end_s: float,
) -> FloatArray:
    """Return what transfers can spend by end_s without taking energy from later rounds."""
    energy, start_s = world.energy, snapshot.time_s
    totals = np.minimum(snapshot.held_counts.sum(1), remaining_work.sample_total)
    training_w = np.minimum(
        totals * budget.sample_wh * HOUR_S / remaining_work.round_s, energy.compute_w
    )
    training_w += np.where(totals > 0, 2 * budget.leaf_wh * HOUR_S / remaining_work.round_s, 0)

    lookahead_s = min(LOOKAHEAD_MARGIN * remaining_work.remaining_s, float(energy.period_s.max()))
    lookahead_s = max(lookahead_s, end_s - start_s)
    surplus_wh = np.full(world.satellite_count, np.inf)
    for time_s in np.linspace(end_s, start_s + lookahead_s, LOOKAHEAD_POINT_COUNT).tolist():
        needed_wh = training_w * (time_s - start_s + remaining_work.round_s) / HOUR_S
        spare_wh = budget.compute_spare_energy(snapshot, time_s, needed_wh)
        surplus_wh = np.minimum(surplus_wh, spare_wh)
    return surplus_wh.clip(0)
