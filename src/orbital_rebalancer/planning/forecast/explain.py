"""What `plan` reports: the chosen plan beside the alternatives."""

import time
from functools import partial
from itertools import chain

import msgspec
from msgspec.structs import replace

from orbital_rebalancer.base.errors import InfeasibleError
from orbital_rebalancer.base.processes.parallel import map_in_workers, start_map
from orbital_rebalancer.planning.forecast.run_forecast import (
    Forecast,
    forecast_candidate,
    forecast_run,
)
from orbital_rebalancer.planning.planner import Planner
from orbital_rebalancer.planning.search.selection import Candidate, select_first_decision
from orbital_rebalancer.planning.search.strategy import BASELINE_POLICIES

CURVE_BUDGET_SHARES = (1 / 2, 1 / 4, 1 / 8)
"""The budgets on the energy curve, relative to the energy of the chosen plan."""

CURVE_STEP_COUNT = 24
"""The roll-outs behind that curve are coarser than a forecast's."""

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
    """The forecast under one training.energy_budget_wh."""

    energy_budget_wh: float | None
    energy_wh: float
    mission_time_s: float
    reaches_target: bool


class Alternative(msgspec.Struct, frozen=True):
    """One candidate of the first decision. Unless reaches_target, its time is a lower bound."""

    aggregator: str
    algorithm: str
    move: str
    """A fixed policy, "carried tiles", or "floors up to N"."""
    mission_time_s: float
    reaches_target: bool
    moved_tile_count: int
    energy_wh: float
    is_chosen: bool
    fits_budget: bool
    """Whether training.energy_budget_wh covers it with its margin. Others rank last."""
    skips_table: bool = False
    """Whether its leader may not reach the satellites of the policy's move table."""


class PlanExplanation(msgspec.Struct, frozen=True):
    """Forecasts of the scenario's policy and of its alternatives."""

    forecasts: dict[str, Forecast]
    """By policy. They include the scenario's, "none" and "full"."""
    alternatives: tuple[Alternative, ...]
    """The candidates that the scenario's policy has compared."""
    energy_curve: tuple[EnergyPoint, ...]
    """Ordered by energy_budget_wh. It ends with the chosen point."""
    algorithms: tuple[AlgorithmEstimate, ...]
    planning_wall_s: float
    """Wall-clock time of the chosen forecast."""


def explain_plan(planner: Planner) -> PlanExplanation:
    """Forecast the policy of planner's scenario and its alternatives. May raise InfeasibleError."""
    scenario, policy = planner.scenario, planner.scenario.planner.policy

    def forecast_policy(name: str) -> Forecast:
        return forecast_run(planner.build_variant(planner=replace(scenario.planner, policy=name)))

    names = [name for name in (*BASELINE_POLICIES, "none") if name != policy]
    with start_map(forecast_policy, names, len(names)) as other_forecasts:
        started_s, selection = time.perf_counter(), select_first_decision(planner)
        chosen = forecast_candidate(selection.best, selection.explain_move(), has_details=True)
        planning_wall_s = time.perf_counter() - started_s
        shares = CURVE_BUDGET_SHARES if chosen.reaches_target and chosen.energy_wh else ()
        budgets_wh = sorted(share * chosen.energy_wh for share in shares)
        candidates = [
            item
            for item in selection.candidates
            if item.rollout.steps or item in selection.required
        ]
        with (
            start_map(partial(_forecast_budget, planner), budgets_wh, 3) as smaller_points,
            start_map(partial(_compare_algorithms, planner, chosen), PLACEMENTS, 2) as tables,
        ):
            describe = partial(_describe_candidate, selection.best, chosen)
            alternatives = map_in_workers(describe, candidates, len(candidates))
            points = [*smaller_points, _build_point(scenario.training.energy_budget_wh, chosen)]
            algorithms = tuple(chain(*tables))
        forecasts = dict(zip(names, other_forecasts, strict=True)) | {policy: chosen}
    return PlanExplanation(
        forecasts, tuple(filter(None, alternatives)), tuple(points), algorithms, planning_wall_s
    )


def _build_point(budget_wh: float | None, forecast: Forecast) -> EnergyPoint:
    time_s = forecast.mission_time_s
    return EnergyPoint(budget_wh, forecast.energy_wh, time_s, forecast.reaches_target)


def _forecast_budget(planner: Planner, budget_wh: float) -> EnergyPoint:
    training = replace(planner.scenario.training, energy_budget_wh=budget_wh)
    try:
        variant = planner.build_variant(training=training)
        return _build_point(budget_wh, forecast_run(variant, max_epoch_count=CURVE_STEP_COUNT))
    except InfeasibleError:
        return EnergyPoint(budget_wh, budget_wh, training.horizon_s, False)


def _describe_candidate(
    best: Candidate, chosen: Forecast, candidate: Candidate
) -> Alternative | None:
    """Complete the roll-out of candidate. Return None if it has no round."""
    try:
        forecast = chosen if candidate is best else forecast_candidate(candidate)
    except InfeasibleError:
        return None
    strategy, (decision, _, has_move) = candidate.rollout.planner.strategy, candidate.proposal
    if (move := strategy.get_policy_name(decision)) == "planned":
        floors = (
            f"floors up to {decision.reason.floor_count}" if decision.reason else "carried tiles"
        )
        move = floors if has_move else "none"
    return Alternative(
        "orbit" if candidate.is_in_orbit else "ground",
        strategy.get_option(decision.action).recipe.algorithm,
        move,
        forecast.mission_time_s,
        forecast.reaches_target,
        forecast.moved_tile_count,
        forecast.energy_wh,
        candidate is best,
        not candidate.overspending_cost,
        candidate.margin > 0,
    )


def _compare_algorithms(
    planner: Planner, chosen: Forecast, placement: str
) -> list[AlgorithmEstimate]:
    """Return the cost model's estimates, scaled to the roll-out of the first."""
    # Without a predicted run there is no table, because the cost model would contradict it.
    if not chosen.reaches_target or (placement == "final" and not chosen.moved_tile_count):
        return []
    counts = planner.initial_counts if placement == "initial" else chosen.final_counts
    sections = {
        "planner": replace(planner.scenario.planner, policy="none"),
        "training": replace(planner.scenario.training, aggregator=chosen.aggregator),
    }
    scenario, names = replace(planner.scenario, **sections), planner.class_names
    planner = Planner(scenario, planner.world, counts, names, planner.profile)
    best, snapshot = select_first_decision(planner).best, planner.build_initial_snapshot()
    search = planner.strategy.build_search(snapshot, planner.restore_state(snapshot), 0.0)
    actions = search.list_unmoved_actions(best.is_in_orbit)
    ratio, estimates = best.arrival_s / search.predict_outcome(actions[0]).time_s, []
    for action in actions:
        outcome = search.predict_outcome(action)
        if (time_s := ratio * outcome.time_s) <= scenario.training.horizon_s:
            labels = planner.strategy.get_option(action).recipe.algorithm, placement
            sizes = round(action.sample_total), round(outcome.round_count)
            estimates.append(AlgorithmEstimate(*labels, *sizes, outcome.round_s, time_s))
    return estimates
