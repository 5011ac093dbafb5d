"""The bound of training.energy_budget_wh on what the schedules of a job may spend."""

from orbital_rebalancer.base.errors import InfeasibleError
from orbital_rebalancer.constellation.energy import sum_energy_wh
from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.records.schedule import PlannerInput, Schedule


class EnergyBudgetError(InfeasibleError):
    """The next epoch does not fit in training.energy_budget_wh."""


def compute_schedule_energy(world: World, schedule: Schedule) -> float:
    """Return the watt-hours that all satellites spend on schedule, besides their idle load."""
    return sum_energy_wh(world.energy.build_loads(schedule.hops, schedule.training))


def require_budget(
    budget_wh: float | None, world: World, snapshot: PlannerInput, schedule: Schedule
) -> None:
    """Raise EnergyBudgetError if the job has spent over budget_wh after schedule."""
    needed_wh = compute_schedule_energy(world, schedule)
    if budget_wh is not None and snapshot.spent_wh + needed_wh > budget_wh:
        raise EnergyBudgetError(
            f"training.energy_budget_wh = {budget_wh:g} is exhausted: {snapshot.spent_wh:.4g} Wh "
            f"are spent, and the next epoch needs {needed_wh:.4g} Wh"
        )
