"""The planner of a FedBuff job: epochs of sessions, and between them epochs that move tiles."""

import math
from collections.abc import Sequence
from functools import cache, partial

from msgspec.structs import replace

from orbital_rebalancer.base.arrays import BoolArray, IntArray
from orbital_rebalancer.base.errors import InfeasibleError, InputError
from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.planning.fedbuff.forecast import (
    MAX_EPOCH_COUNT,
    FedBuffForecast,
    forecast_fedbuff,
)
from orbital_rebalancer.planning.fedbuff.sessions import SessionCosts, SessionScheduler
from orbital_rebalancer.planning.fedbuff.step_size import choose_step_size
from orbital_rebalancer.planning.fedbuff.transfers import TransferScheduler
from orbital_rebalancer.planning.policies.registry import get_initial_counts
from orbital_rebalancer.planning.scheduling.waiting import (
    can_downlink_update,
    require_feasibility,
    require_ground_contacts,
    require_training_speed,
)
from orbital_rebalancer.planning.spending import (
    EnergyBudgetError,
    compute_schedule_energy,
    require_budget,
)
from orbital_rebalancer.prediction.calibration import JobProfile
from orbital_rebalancer.records.exchange import ExchangeState
from orbital_rebalancer.records.recipe import Recipe
from orbital_rebalancer.records.schedule import PlannerInput, Schedule
from orbital_rebalancer.scenario.schema import Scenario
from orbital_rebalancer.training.components import get_components
from orbital_rebalancer.training.cost import (
    compute_nominal_ratio,
    compute_round_cost,
    count_buffer_flops,
)
from orbital_rebalancer.training.recipes import list_recipes

TARGET_EPOCH_COUNT = 400
"""A job with a target may end long before its horizon, so its forecast plans fewer epochs."""


def _forecast_without_budget(
    scenario: Scenario,
    world: World,
    label_counts: IntArray,
    class_names: Sequence[str],
    profile: JobProfile,
) -> FedBuffForecast:
    """Predict the job as if it had no budget, but stop once it has spent more than that."""
    budget_wh = scenario.training.energy_budget_wh or math.inf
    scenario = replace(scenario, training=replace(scenario.training, energy_budget_wh=None))
    planner = FedBuffPlanner(scenario, world, label_counts, class_names, profile)
    epoch_count = MAX_EPOCH_COUNT if scenario.training.has_fixed_duration else TARGET_EPOCH_COUNT
    return forecast_fedbuff(planner, profile.imaging, epoch_count, budget_wh)


class FedBuffPlanner:
    """Schedules are pure functions of the snapshot. It predicts no accuracy."""

    def __init__(
        self,
        scenario: Scenario,
        world: World,
        label_counts: IntArray,
        class_names: Sequence[str],
        profile: JobProfile,
    ) -> None:
        self.scenario, self.world, layout = scenario, world, profile.layout
        self.initial_counts = get_initial_counts(scenario, label_counts) * (not profile.imaging)
        buffer_size = scenario.training.get_buffer_size(world.satellite_count)
        if buffer_size > world.satellite_count:
            raise InputError(
                f"training.buffer_size = {buffer_size} is above the number of satellites, "
                f"{world.satellite_count}. A step needs that many updates from distinct tiles."
            )
        (recipe,) = list_recipes(scenario, layout, world, label_counts)
        is_preinstalled = layout.preinstalled is not None
        recipe = replace(recipe, omits_frozen=is_preinstalled and bool(layout.frozen))
        flops = compute_nominal_ratio(layout, scenario) * count_buffer_flops(
            recipe, layout, buffer_size
        )

        def build_costs(recipe: Recipe) -> SessionCosts:
            cost = compute_round_cost(recipe, layout, scenario, world.median_tiles_per_s)
            cost = cost._replace(server_s=cost.server_s + flops / scenario.ground.flops)
            byte_count = get_components(layout, recipe).broadcast_codec.byte_count
            update_byte_count = round(byte_count * cost.update_bits / cost.broadcast_bits)
            return SessionCosts(recipe, cost, byte_count, update_byte_count)

        self.buffer_size, self.costs = buffer_size, build_costs(recipe)
        self._imaging = profile.imaging
        self._first_costs = build_costs(replace(recipe, omits_model=is_preinstalled))
        arguments = scenario, world, label_counts, class_names, profile
        forecast = cache(partial(_forecast_without_budget, *arguments))
        self._transfers = TransferScheduler(*arguments, recipe, forecast)

    def schedule_epoch(self, snapshot: PlannerInput) -> Schedule:
        """Plan the next epoch. Raise InfeasibleError if no step can ever follow."""
        scenario, world, training = self.scenario, self.world, self.scenario.training
        (require_ground_contacts if snapshot.captures else require_feasibility)(world, snapshot)
        require_training_speed(training, world)
        if snapshot.epoch == 1 and not can_downlink_update(
            world, self.costs.cost, training.horizon_s
        ):
            raise InfeasibleError(
                f"training.model_bytes = {training.model_bytes:g} makes an update of "
                f"{self.costs.cost.update_bits / 8:g} bytes, which fits into no ground contact"
            )
        state = snapshot.exchange or ExchangeState.build_empty(world.satellite_count)
        step_size = choose_step_size(self.buffer_size, world, self._imaging, snapshot, state)
        schedule = None
        if snapshot.time_s >= state.next_transfer_s and len(state.buffer) < step_size:
            schedule, next_transfer_s = self._transfers.schedule_epoch(snapshot)
            state = replace(state, next_transfer_s=next_transfer_s)
        if schedule is not None:
            try:
                require_budget(training.energy_budget_wh, world, snapshot, schedule)
            except EnergyBudgetError:  # The sessions may still fit.
                schedule = None
        if schedule is None:
            costs = self.costs if snapshot.round_count else self._first_costs
            scheduler = SessionScheduler(scenario, world, costs, snapshot, state, step_size)
            min_time_s = max(state.next_transfer_s, snapshot.time_s)
            restoration_s = self._transfers.find_restoration_s(snapshot, min_time_s)
            schedule = self._schedule_sessions(scheduler, snapshot, restoration_s)
        require_budget(training.energy_budget_wh, world, snapshot, schedule)
        return schedule

    def _schedule_sessions(
        self, scheduler: SessionScheduler, snapshot: PlannerInput, restoration_s: float
    ) -> Schedule:
        """If the sessions exceed training.energy_budget_wh, each gets an equal part of its rest."""
        schedule = scheduler.build_schedule(restoration_s)
        rest_wh = (self.scenario.training.energy_budget_wh or math.inf) - snapshot.spent_wh
        if compute_schedule_energy(self.world.energy, schedule) <= max(rest_wh, 0):
            return schedule
        assert schedule.exchange
        scheduler.max_session_wh = rest_wh / len(schedule.exchange.sessions)
        limited = scheduler.build_schedule(restoration_s)
        assert limited.exchange
        sessions = limited.exchange.sessions
        return limited if (sessions["base_epoch"] | sessions["update_epoch"]).any() else schedule

    def schedule_amendment(self, snapshot: PlannerInput, targets: BoolArray) -> None:
        """A later session requests a lost update again."""
