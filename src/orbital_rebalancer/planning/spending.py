"""The bound of training.energy_budget_wh on what the schedules of a job may spend."""

from orbital_rebalancer.base.errors import InfeasibleError
from orbital_rebalancer.constellation.energy import EnergyModel, sum_energy_wh
from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.records.schedule import PlannerInput, Schedule

EPOCH_NEED_PREFIX = "the next epoch needs"


class EnergyBudgetError(InfeasibleError):
    """The next epoch does not fit in training.energy_budget_wh."""

    need = ""
    """The end of the message. See describe_exhaustion."""
    transfer_deadline_s: float | None = None
    """The deadline of that epoch, if it has transfers. It may fit without them."""


def compute_schedule_energy(energy: EnergyModel, schedule: Schedule) -> float:
    """Return the watt-hours that all satellites spend on schedule, besides their idle load."""
    return sum_energy_wh(energy.build_loads(schedule.hops, schedule.build_compute_rows()))


def describe_exhaustion(budget_wh: float, snapshot: PlannerInput, need: str) -> str:
    """Return the reason for ending a job whose budget does not cover need."""
    text = f"training.energy_budget_wh = {budget_wh:g} is exhausted: "
    text += f"{snapshot.spent_wh - snapshot.reserved_wh:.4g} Wh are spent, "
    if snapshot.reserved_wh > 0:
        text += f"{snapshot.reserved_wh:.4g} Wh may have been spent by unreported leases, "
    return f"{text}and {need}"


def require_budget(
    budget_wh: float | None, world: World, snapshot: PlannerInput, schedule: Schedule
) -> None:
    """Raise EnergyBudgetError if the job has spent over budget_wh after schedule."""
    needed_wh = compute_schedule_energy(world.energy, schedule)
    if budget_wh is not None and snapshot.spent_wh + needed_wh > budget_wh:
        need = f"{EPOCH_NEED_PREFIX} {needed_wh:.4g} Wh"
        error = EnergyBudgetError(describe_exhaustion(budget_wh, snapshot, need))
        error.need = need
        error.transfer_deadline_s = schedule.deadline_s if len(schedule.transfers) else None
        raise error
