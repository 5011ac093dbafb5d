"""How a planner aims for training.energy_budget_wh. protocol/ground/energy_meter.py enforces it."""

from orbital_rebalancer.base.errors import InfeasibleError
from orbital_rebalancer.constellation.energy import EnergyModel, sum_energy_wh
from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.records.schedule import PlannerInput, Schedule

EPOCH_NEED_PREFIX = "the next epoch needs"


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
