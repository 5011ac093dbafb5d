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

TIME_ELASTICITY = 0.7
"""Relative increase of the mission time per relative decrease of the training energy."""

SURPLUS_PRICE_SHARE = 0.02
"""Price of energy that training does not need, relative to energy that it does."""

MIN_SURPLUS_SHARE = 0.05
"""A smaller surplus, relative to the remaining training energy, counts as none."""


class RemainingWorkEstimate(NamedTuple):
    """The expected rest of the run at the current placement."""

    round_s: float
    remaining_s: float
    sample_total: float
    """Samples a round of a satellite that is not short of time, energy or tiles."""


class TransferEnergy(NamedTuple):
    """Energy that each satellite can spend on transfers, and its price."""

    surplus_wh: FloatArray
    """Not needed for training, up to the target or through the next eclipse."""
    prices_s_per_wh: FloatArray
    """Mission time that the job loses per watt-hour."""


def price_transfer_energy(
    world: World,
    budget: EnergyBudget,
    snapshot: PlannerInput,
    remaining_work: RemainingWorkEstimate,
    end_s: float,
) -> TransferEnergy:
    """Price the energy that transfers could spend between snapshot.time_s and end_s."""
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
    surplus_wh = np.maximum(surplus_wh, 0)

    final_s = min(start_s + remaining_work.remaining_s, energy.end_s)
    floors_wh, reserves_wh = budget.get_relay_reserves(final_s)
    supply_wh = snapshot.levels_wh + energy.get_net_income_wh(start_s, final_s)
    supply_wh -= floors_wh + reserves_wh
    training_wh = np.clip(supply_wh, 0, training_w * remaining_work.remaining_s / HOUR_S)
    fleet_wh = max(
        float(training_wh.sum()), float(training_w.sum()) * remaining_work.round_s / HOUR_S
    )
    price_s_per_wh = TIME_ELASTICITY * remaining_work.remaining_s / max(fleet_wh, 1e-3)

    has_surplus = surplus_wh > MIN_SURPLUS_SHARE * training_wh
    shares = np.where(has_surplus, SURPLUS_PRICE_SHARE, 1.0)
    return TransferEnergy(surplus_wh, price_s_per_wh * shares)
