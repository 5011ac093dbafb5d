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


def is_within_budget(
    budget_wh: float | None, world: World, snapshot: PlannerInput, schedule: Schedule
) -> bool:
    """Return whether the job has spent at most budget_wh after schedule."""
    return budget_wh is None or (
        snapshot.spent_wh + compute_schedule_energy(world, schedule) <= budget_wh
    )


def require_budget(
    budget_wh: float | None, world: World, snapshot: PlannerInput, schedule: Schedule
) -> None:
    """Raise EnergyBudgetError unless is_within_budget."""
    if not is_within_budget(budget_wh, world, snapshot, schedule):
        raise EnergyBudgetError(
            f"training.energy_budget_wh = {budget_wh:g} is exhausted: {snapshot.spent_wh:.4g} Wh "
            f"are spent, and the next epoch needs {compute_schedule_energy(world, schedule):.4g} Wh"
        )
