"""What `plan` reports: the chosen move beside the alternatives."""

import math
import time
from collections.abc import Sequence

import msgspec

from orbital_rebalancer.base.arrays import IntArray
from orbital_rebalancer.base.parallel import map_in_workers
from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.planning.forecast import Forecast, forecast_run
from orbital_rebalancer.scenario.schema import Scenario

CURVE_FLOOR_SHARES = (1 / 80, 1 / 20)
"""The floor policies on the curve, relative to the mean count of a satellite and class."""


class CurvePoint(msgspec.Struct, frozen=True):
    """The forecast of one policy. If reaches_target is false, the time is a lower bound."""

    moved_share: float
    mission_time_s: float
    policy: str
    reaches_target: bool


class PlanExplanation(msgspec.Struct, frozen=True, kw_only=True):
    """Forecasts of the scenario's policy, of moving nothing and of moving everything."""

    chosen: Forecast
    none: Forecast
    full: Forecast
    curve: tuple[CurvePoint, ...]
    """Ordered by moved_share. It includes the chosen point."""
    limit: str
    """Forecast.limit of the chosen point."""
    planning_wall_s: float
    """Wall-clock time of the chosen forecast."""


def explain_plan(
    scenario: Scenario, world: World, label_counts: IntArray, class_names: Sequence[str]
) -> PlanExplanation:
    """Forecast scenario.planner.policy and its alternatives. May raise InfeasibleError."""

    def forecast_policy(policy: str) -> tuple[Forecast, float]:
        started_s = time.perf_counter()
        settings = msgspec.structs.replace(scenario.planner, policy=policy)
        variant = msgspec.structs.replace(scenario, planner=settings)
        forecast = forecast_run(variant, world, label_counts, class_names)
        return forecast, time.perf_counter() - started_s

    floors = [f"floor:{math.ceil(share * label_counts.mean())}" for share in CURVE_FLOOR_SHARES]
    policies = list(dict.fromkeys([scenario.planner.policy, "full", *floors, "none"]))
    results = map_in_workers(forecast_policy, policies, len(policies))
    forecasts = {policy: result[0] for policy, result in zip(policies, results, strict=True)}
    chosen, planning_wall_s = results[0]
    points = [
        CurvePoint(forecast.moved_share, forecast.mission_time_s, policy, forecast.reaches_target)
        for policy, forecast in forecasts.items()
    ]
    return PlanExplanation(
        chosen=chosen,
        none=forecasts["none"],
        full=forecasts["full"],
        curve=tuple(sorted(points, key=lambda point: point.moved_share)),
        limit=chosen.limit,
        planning_wall_s=planning_wall_s,
    )
