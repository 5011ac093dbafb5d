"""What `plan` reports: the chosen plan beside the alternatives."""

import math
import time
from functools import partial
from itertools import chain

import msgspec
from msgspec.structs import replace

from orbital_rebalancer.base.parallel import map_in_workers, start_call, start_map
from orbital_rebalancer.planning.actions import Decision, Outcome
from orbital_rebalancer.planning.forecast import Forecast, forecast_run
from orbital_rebalancer.planning.planner import Planner
from orbital_rebalancer.planning.snapshots import build_initial_snapshot
from orbital_rebalancer.planning.verification import verify_outcome

CURVE_FLOOR_SHARES = (1 / 80, 1 / 20)
"""The floor policies on the curve, relative to the mean count of a satellite and class."""

CURVE_BUDGET_SHARES = (1 / 2, 1 / 4, 1 / 8)
"""The budgets on the energy curve, relative to the energy of the chosen plan."""

PLACEMENTS = ("initial", "final")


class AlgorithmEstimate(msgspec.Struct, frozen=True):
    """The best use of one algorithm if the whole job trained on one placement."""

    algorithm: str
    placement: str
    samples_per_round: int
    round_count: int
    round_s: float
    mission_time_s: float


class EnergyPoint(msgspec.Struct, frozen=True):
    """The chosen forecast, scaled as the cost model predicts for one training.energy_budget_wh."""

    energy_budget_wh: float | None
    energy_wh: float
    mission_time_s: float
    reaches_target: bool


class PlanExplanation(msgspec.Struct, frozen=True):
    """Forecasts of the scenario's policy and of its alternatives."""

    forecasts: dict[str, Forecast]
    """By policy. They include the scenario's, "none" and "full"."""
    energy_curve: tuple[EnergyPoint, ...]
    """Ordered by energy_budget_wh. It ends with the chosen point."""
    algorithms: tuple[AlgorithmEstimate, ...]
    planning_wall_s: float
    """Wall-clock time of the chosen forecast."""


def explain_plan(planner: Planner) -> PlanExplanation:
    """Forecast the policy of planner's scenario and its alternatives. May raise InfeasibleError."""
    scenario, policy = planner.scenario, planner.scenario.planner.policy

    def forecast_policy(name: str) -> Forecast:
        variant = planner.build_variant(planner=replace(scenario.planner, policy=name))
        return forecast_run(variant, has_details=name == policy)

    def predict_outcome(budget_wh: float | None) -> Outcome:
        training = replace(scenario.training, energy_budget_wh=budget_wh)
        strategy = planner.build_variant(training=training).strategy
        snapshot = planner.build_initial_snapshot()
        return strategy.predict_outcome(snapshot, planner.restore_state(snapshot))

    def predict_budgets() -> list[Outcome]:
        base = predict_outcome(scenario.training.energy_budget_wh)
        budgets_wh = [share * base.energy_wh or None for share in CURVE_BUDGET_SHARES]
        return [base, *map_in_workers(predict_outcome, budgets_wh, len(budgets_wh))]

    mean_count = planner.initial_counts.mean()
    floors = [f"floor:{math.ceil(share * mean_count)}" for share in CURVE_FLOOR_SHARES]
    names = [name for name in ("full", *floors, "none") if name != policy]
    with (
        start_map(forecast_policy, names, len(names)) as other_forecasts,
        start_call(predict_budgets) as await_outcomes,
    ):
        started_s, chosen = time.perf_counter(), forecast_policy(policy)
        planning_wall_s = time.perf_counter() - started_s
        tables = map_in_workers(partial(_compare_algorithms, planner, chosen), PLACEMENTS, 2)
        forecasts = dict(zip(names, other_forecasts, strict=True)) | {policy: chosen}
        base, *outcomes = await_outcomes()
    budget_wh, time_s = scenario.training.energy_budget_wh, chosen.mission_time_s
    points = [EnergyPoint(budget_wh, chosen.energy_wh, time_s, chosen.reaches_target)]
    for share, outcome in zip(CURVE_BUDGET_SHARES, outcomes, strict=True):
        if chosen.reaches_target and base.energy_wh and outcome.time_s < math.inf:
            ratio, slowdown = outcome.energy_wh / base.energy_wh, outcome.time_s / base.time_s
            limit_wh, scheduled_wh = share * chosen.energy_wh, ratio * chosen.scheduled_wh
            energy_wh = min(scheduled_wh + chosen.lease_energy.spent_wh, limit_wh)
            fits = chosen.lease_energy.compute_min_budget(scheduled_wh) <= limit_wh
            points.insert(0, EnergyPoint(limit_wh, energy_wh, max(slowdown, 1) * time_s, fits))
    return PlanExplanation(forecasts, tuple(points), tuple(chain(*tables)), planning_wall_s)


def _compare_algorithms(
    planner: Planner, chosen: Forecast, placement: str
) -> list[AlgorithmEstimate]:
    # Without a predicted run there is no table, because the cost model would contradict it.
    if not chosen.reaches_target or (placement == "final" and not chosen.moved_tile_count):
        return []
    counts = planner.initial_counts if placement == "initial" else chosen.final_counts
    snapshot, estimates = build_initial_snapshot(planner.world, counts), []
    state = planner.restore_state(snapshot)
    search = planner.strategy.build_search(snapshot, state, chosen.mission_time_s)
    for action in search.list_unmoved_actions(is_in_orbit := chosen.aggregator == "orbit"):
        decision = Decision(action, search.predict_outcome(action))
        outcome = verify_outcome(search.models[is_in_orbit], decision)
        if outcome.time_s <= planner.scenario.training.horizon_s:  # as in every forecast
            names = planner.strategy.get_option(action).recipe.algorithm, placement
            sizes = round(action.sample_total), round(outcome.round_count)
            estimates.append(AlgorithmEstimate(*names, *sizes, outcome.round_s, outcome.time_s))
    return estimates
