"""How a planner aims for training.energy_budget_wh. protocol/ground/energy_meter.py enforces it."""

import math

from orbital_rebalancer.base.errors import InfeasibleError
from orbital_rebalancer.constellation.energy import EnergyModel, sum_energy_wh
from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.planning.tuning import TUNING
from orbital_rebalancer.records.schedule import PlannerInput, Schedule
from orbital_rebalancer.scenario.schema import TrainingSettings

EPOCH_NEED_PREFIX = "the next epoch needs"
TARGET_RESTORATION_SHARE = 0.1
"""Of the spare budget. A target may be far later than predicted, and a restoration follows it."""
DURATION_RESTORATION_SHARE = 0.5
"""Of the spare budget. A job with a fixed duration restores no tile after its training."""


def describe_epoch_need(energy_wh: float) -> str:
    return f"{EPOCH_NEED_PREFIX} {energy_wh:.4g} Wh"


def describe_exhaustion(budget_wh: float, spent_wh: float, need: str) -> str:
    """Return the reason for ending a job whose budget does not cover need."""
    subject = f"training.energy_budget_wh = {budget_wh:g}"
    return f"{subject} is exhausted: {spent_wh:.4g} Wh are spent, and {need}"


class EnergyBudgetError(InfeasibleError):
    """The next action does not fit in training.energy_budget_wh."""

    def __init__(self, budget_wh: float, spent_wh: float, need: str) -> None:
        super().__init__(budget_wh, spent_wh, need)
        self.need = need
        self.transfer_deadline_s: float | None = None
        """The deadline of the epoch that does not fit, if it has transfers. It may without them."""

    def __str__(self) -> str:
        return describe_exhaustion(*self.args)


def compute_schedule_energy(energy: EnergyModel, schedule: Schedule) -> float:
    """Return the watt-hours that all satellites spend on schedule, besides their idle load."""
    return sum_energy_wh(energy.build_loads(schedule.hops, schedule.build_compute_rows()))


def require_budget(
    budget_wh: float | None, world: World, snapshot: PlannerInput, schedule: Schedule
) -> None:
    """Raise EnergyBudgetError if the job may have spent over budget_wh after schedule."""
    needed_wh = compute_schedule_energy(world.energy, schedule)
    if budget_wh is not None and snapshot.spent_wh + needed_wh > budget_wh:
        error = EnergyBudgetError(budget_wh, snapshot.spent_wh, describe_epoch_need(needed_wh))
        error.transfer_deadline_s = schedule.deadline_s if len(schedule.transfers) else None
        raise error


def compute_restoration_budget(
    training: TrainingSettings, snapshot: PlannerInput, predicted_wh: float = math.inf
) -> float:
    """Return what the restoration of all missing tiles may spend while the job trains.

    The rest of the training needs predicted_wh, but at most its mean rate so far up to the horizon.
    """
    if training.energy_budget_wh is None:
        return math.inf
    projected_wh = snapshot.spent_wh * (training.horizon_s / max(snapshot.time_s, 1e-9) - 1)
    training_wh = TUNING.budget_margin * min(projected_wh, predicted_wh)
    share = DURATION_RESTORATION_SHARE if training.has_fixed_duration else TARGET_RESTORATION_SHARE
    return share * max(training.energy_budget_wh - snapshot.spent_wh - training_wh, 0.0)
