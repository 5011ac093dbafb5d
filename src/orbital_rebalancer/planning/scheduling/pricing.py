"""Whether a watt-hour goes to moving tiles or to training."""

import numpy as np

from orbital_rebalancer.base.arrays import FloatArray
from orbital_rebalancer.constellation.income import HOUR_S
from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.planning.planner_state import PlannerState
from orbital_rebalancer.planning.scheduling.budget import BatteryAllocation
from orbital_rebalancer.records.schedule import PlannerInput
from orbital_rebalancer.scenario.schema import TrainingSettings

LOOKAHEAD_POINT_COUNT = 8

LOOKAHEAD_MARGIN = 1.3
"""Training energy is kept for this multiple of the predicted remaining time."""


def compute_surplus_energy(
    world: World,
    budget: BatteryAllocation,
    snapshot: PlannerInput,
    state: PlannerState,
    training: TrainingSettings,
    end_s: float,
) -> FloatArray:
    """Return what transfers can spend by end_s without taking energy from rounds like the last."""
    energy, start_s, decision = world.energy, snapshot.time_s, state.decision
    round_s = state.round_s or decision.outcome.round_s
    sample_total = state.is_training * (state.mean_sample_total or decision.action.sample_total)
    totals = np.minimum(snapshot.held_counts.sum(1), sample_total)
    training_w = np.minimum(totals * budget.sample_wh * HOUR_S / round_s, energy.compute_w)
    training_w += np.where(totals > 0, 2 * budget.leaf_wh * HOUR_S / round_s, 0)

    remaining_s = state.predict_remaining_time(training, start_s)
    lookahead_s = LOOKAHEAD_MARGIN * max(remaining_s, state.round_s)
    lookahead_s = max(min(lookahead_s, float(energy.period_s.max())), end_s - start_s)
    surplus_wh = np.full(world.satellite_count, np.inf)
    for time_s in np.linspace(end_s, start_s + lookahead_s, LOOKAHEAD_POINT_COUNT).tolist():
        needed_wh = training_w * (time_s - start_s + round_s) / HOUR_S
        spare_wh = budget.compute_spare_energy(snapshot, time_s, needed_wh)
        surplus_wh = np.minimum(surplus_wh, spare_wh)
    return surplus_wh.clip(0)
