"""Decides once, at the start, whether a job with ground.tiles_per_s trains on the ground."""

import math
import time
from contextlib import suppress
from functools import cached_property
from typing import TypeVar

from msgspec.structs import replace

from orbital_rebalancer.base.arrays import BoolArray
from orbital_rebalancer.base.errors import InfeasibleError
from orbital_rebalancer.planning.forecast.explain import (
    Alternative,
    EnergyPoint,
    PlanExplanation,
    explain_plan,
)
from orbital_rebalancer.planning.forecast.run_forecast import Forecast
from orbital_rebalancer.planning.ground.forecast import GroundRollout
from orbital_rebalancer.planning.ground.planner import GroundPlanner, decode_ground_state
from orbital_rebalancer.planning.planner import Planner
from orbital_rebalancer.planning.search.selection import select_first_decision
from orbital_rebalancer.records.schedule import PlannerInput, Schedule
from orbital_rebalancer.scenario.schema import Scenario

POLICY = "downlink"
_Planner = TypeVar("_Planner")


def may_train_on_ground(scenario: Scenario) -> bool:
    is_allowed = bool(scenario.ground.tiles_per_s) and not scenario.training.is_asynchronous
    return is_allowed and scenario.planner.policy in ("planned", POLICY)


def add_ground_site(planner: _Planner) -> "_Planner | SitePlanner":
    """Return the planner of the job: planner itself, unless the ground may train."""
    if isinstance(planner, Planner) and may_train_on_ground(planner.scenario):
        return SitePlanner(planner)
    return planner


class SitePlanner:
    """Passes every epoch of a job to the planner of its site: the orbit or the ground."""

    def __init__(self, planner: Planner) -> None:
        self._planner = planner
        self._ground = GroundPlanner(planner.scenario, planner.world, planner.profile)
        self.rollout = GroundRollout(self._ground, planner)

    @cached_property
    def prefers_ground(self) -> bool:
        """Whether the policy requires the ground, or its roll-out beats the orbit's best."""
        if self._planner.scenario.planner.policy == POLICY:
            return True
        if self._planner.scenario.training.has_fixed_duration:
            orbit_progress = 0.0
            with suppress(InfeasibleError):
                orbit_progress = select_first_decision(self._planner).best.predict_progress()
            return self.rollout.predict_horizon_progress() > orbit_progress
        orbit_s = math.inf
        with suppress(InfeasibleError):
            best = select_first_decision(self._planner).best
            orbit_s = math.inf if best.overspending_cost else best.arrival_s
        self.rollout.advance(orbit_s)
        return self.rollout.predict_arrival() < orbit_s

    def schedule_epoch(self, snapshot: PlannerInput) -> Schedule:
        started_s, has_begun = time.perf_counter(), bool(snapshot.planner_state)
        if not (
            decode_ground_state(snapshot).ground_progress if has_begun else self.prefers_ground
        ):
            return self._planner.schedule_epoch(snapshot)
        search_s = self._planner.strategy.charge_planning(False, time.perf_counter() - started_s)
        return self._ground.schedule_epoch(snapshot, search_s)

    def schedule_amendment(self, snapshot: PlannerInput, targets: BoolArray) -> Schedule | None:
        """Only a round of satellites has amendments."""
        return self._planner.schedule_amendment(snapshot, targets)


def forecast_ground_run(planner: Planner) -> Forecast | None:
    """Return the forecast of the job if it trains on the ground."""
    if may_train_on_ground(planner.scenario) and (site := SitePlanner(planner)).prefers_ground:
        return site.rollout.build_forecast()
    return None


def explain_job(planner: Planner) -> PlanExplanation:
    """Like explain_plan. With ground.tiles_per_s, the forecasts include the policy downlink."""
    scenario, policy = planner.scenario, planner.scenario.planner.policy
    if scenario.ground.tiles_per_s is None:
        return explain_plan(planner)
    started_s, site = time.perf_counter(), SitePlanner(planner)
    is_chosen = may_train_on_ground(scenario) and site.prefers_ground
    ground, wall_s = site.rollout.build_forecast(has_details=True), time.perf_counter() - started_s
    if policy == POLICY:
        planner = planner.build_variant(planner=replace(scenario.planner, policy="planned"))
    try:
        orbit = explain_plan(planner)
    except InfeasibleError:
        if not is_chosen:
            raise
        orbit = PlanExplanation({}, (), (), (), wall_s)
    outcome = ground.mission_time_s, ground.reaches_target
    sizes = ground.moved_tile_count, ground.energy_wh
    labels = "ground", site.rollout.recipe.algorithm, POLICY
    row = Alternative(*labels, *outcome, *sizes, is_chosen=is_chosen, fits_budget=True)
    forecasts = orbit.forecasts | {POLICY: ground}
    if not is_chosen:
        rows = orbit.alternatives + (row,) * may_train_on_ground(scenario)
        return replace(orbit, forecasts=forecasts, alternatives=rows)
    rows = *(replace(item, is_chosen=False) for item in orbit.alternatives), row
    point = EnergyPoint(scenario.training.energy_budget_wh, ground.energy_wh, *outcome)
    forecasts = {key: value for key, value in forecasts.items() if key != "planned"}
    return PlanExplanation(forecasts | {policy: ground}, rows, (point,), (), wall_s)
