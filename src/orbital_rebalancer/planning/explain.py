"""What `plan` reports: the chosen plan beside the alternatives."""

import math
import time
from collections.abc import Sequence
from typing import Literal

import msgspec

from orbital_rebalancer.base.arrays import IntArray
from orbital_rebalancer.base.parallel import map_in_workers, start_map
from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.planning.forecast import Forecast, forecast_run
from orbital_rebalancer.planning.planner import Planner
from orbital_rebalancer.planning.scheduling.budget import TYPICAL_LINK_WINDOW_S
from orbital_rebalancer.prediction.calibration import JobProfile
from orbital_rebalancer.scenario.schema import Scenario

CURVE_FLOOR_SHARES = (1 / 80, 1 / 20)
"""The floor policies on the curve, relative to the mean count of a satellite and class."""

CURVE_BUDGET_SHARES = (1 / 2, 1 / 4, 1 / 8)
"""The budgets on the energy curve, relative to the energy of the chosen plan."""


class AlgorithmEstimate(msgspec.Struct, frozen=True):
    """The best use of one algorithm if the whole job trained on one placement."""

    algorithm: str
    placement: Literal["initial", "final"]
    samples_per_round: int
    round_count: int
    round_s: float
    mission_time_s: float


class CurvePoint(msgspec.Struct, frozen=True):
    """The forecast of one policy. If reaches_target is false, the time is a lower bound."""

    moved_share: float
    mission_time_s: float
    policy: str
    reaches_target: bool


class EnergyPoint(msgspec.Struct, frozen=True):
    """The forecast of the scenario's policy under one training.energy_budget_wh."""

    energy_budget_wh: float | None
    energy_wh: float
    mission_time_s: float
    reaches_target: bool


class PlanExplanation(msgspec.Struct, frozen=True, kw_only=True):
    """Forecasts of the scenario's policy, of moving nothing and of moving everything."""

    chosen: Forecast
    none: Forecast
    full: Forecast
    curve: tuple[CurvePoint, ...]
    """Ordered by moved_share. It includes the chosen point."""
    energy_curve: tuple[EnergyPoint, ...]
    """Ordered by energy_budget_wh. It ends with the chosen point."""
    algorithms: tuple[AlgorithmEstimate, ...]
    planning_wall_s: float
    """Wall-clock time of the chosen forecast."""


def explain_plan(
    scenario: Scenario,
    world: World,
    label_counts: IntArray,
    class_names: Sequence[str],
    profile: JobProfile,
) -> PlanExplanation:
    """Forecast scenario.planner.policy and its alternatives. May raise InfeasibleError."""
    replace, policy = msgspec.structs.replace, scenario.planner.policy
    budget_wh = scenario.training.energy_budget_wh

    def forecast_variant(variant: tuple[str, float | None]) -> Forecast:
        planner = replace(scenario.planner, policy=variant[0])
        training = replace(scenario.training, energy_budget_wh=variant[1])
        changed = replace(scenario, planner=planner, training=training)
        return forecast_run(changed, world, label_counts, class_names, profile)

    floors = [f"floor:{math.ceil(share * label_counts.mean())}" for share in CURVE_FLOOR_SHARES]
    variants = [(name, budget_wh) for name in ("full", *floors, "none") if name != policy]
    world.contacts.get_overlapping(0.0, TYPICAL_LINK_WINDOW_S)  # once, before the workers fork
    with start_map(forecast_variant, variants, len(variants)) as policy_forecasts:
        started_s = time.perf_counter()
        chosen = forecast_run(scenario, world, label_counts, class_names, profile, has_details=True)
        planning_wall_s = time.perf_counter() - started_s
        shares = CURVE_BUDGET_SHARES if chosen.reaches_target and chosen.energy_wh > 0 else ()
        budget_variants = [(policy, share * chosen.energy_wh) for share in shares]
        budget_forecasts = map_in_workers(forecast_variant, budget_variants, len(shares))
        results = [*policy_forecasts, *budget_forecasts]
    variants += budget_variants
    forecasts = dict(zip(variants, results, strict=True)) | {(policy, budget_wh): chosen}
    points = [
        CurvePoint(forecast.moved_share, forecast.mission_time_s, name, forecast.reaches_target)
        for (name, limit_wh), forecast in forecasts.items()
        if limit_wh == budget_wh
    ]
    energy_points = [
        EnergyPoint(limit_wh, forecast.energy_wh, forecast.mission_time_s, forecast.reaches_target)
        for (name, limit_wh), forecast in forecasts.items()
        if name == policy
    ]
    return PlanExplanation(
        chosen=chosen,
        none=forecasts["none", budget_wh],
        full=forecasts["full", budget_wh],
        curve=tuple(sorted(points, key=lambda point: point.moved_share)),
        energy_curve=tuple(
            sorted(energy_points, key=lambda point: point.energy_budget_wh or math.inf)
        ),
        algorithms=_compare_algorithms(
            Planner(scenario, world, label_counts, class_names, profile), chosen
        ),
        planning_wall_s=planning_wall_s,
    )


def _compare_algorithms(planner: Planner, chosen: Forecast) -> tuple[AlgorithmEstimate, ...]:
    """Without a predicted run there is no table, because the cost model would contradict it."""
    placements: dict[Literal["initial", "final"], IntArray] = {"initial": planner.initial_counts}
    if chosen.moved_tile_count:
        placements["final"] = chosen.final_counts
    estimates = []
    for placement, counts in placements.items() if chosen.reaches_target else ():
        snapshot = msgspec.structs.replace(planner.build_initial_snapshot(), held_counts=counts)
        state = planner.restore_state(snapshot)
        search = planner.strategy.build_search(snapshot, state, chosen.mission_time_s)
        for action in search.list_unmoved_actions(chosen.aggregator == "orbit"):
            outcome = search.predict_outcome(action)
            algorithm = planner.strategy.get_option(action).recipe.algorithm
            sizes = round(action.sample_total), round(outcome.round_count)
            if outcome.time_s < math.inf:
                estimates.append(
                    AlgorithmEstimate(algorithm, placement, *sizes, outcome.round_s, outcome.time_s)
                )
    return tuple(estimates)
