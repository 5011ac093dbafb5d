"""Corrects the predicted time of one decision where the search's quick estimate does not hold.

The choice of the aggregator and the forecast both use the corrected time, so they agree.
"""

from orbital_rebalancer.planning.actions import Action, Decision, Outcome
from orbital_rebalancer.planning.cost_model import IDEAL, STOCK, CostModel, count_checkpoint_bits
from orbital_rebalancer.planning.scheduling.epoch import TransferReservation, draft_round
from orbital_rebalancer.planning.scheduling.waiting import can_downlink_update, get_max_wait
from orbital_rebalancer.planning.snapshots import delay_snapshot
from orbital_rebalancer.prediction.ground_training import estimate_ground_transfer
from orbital_rebalancer.prediction.progress import STREAK_LENGTH


def has_extrapolated_stock(model: CostModel, decision: Decision) -> bool:
    """Return whether decision relies on tiles that the path search has not followed to the end."""
    path = model.cohorts.path
    return bool(path and path.is_stock_extrapolated) and decision.action.target_name == STOCK


def verify_outcome(model: CostModel, decision: Decision) -> Outcome:
    """Return decision.outcome, or a later one. model has the decision's aggregator."""
    outcome = decision.outcome
    if not decision.action.is_in_orbit:
        return _delay_outcome(outcome, _predict_scheduled_time(model, decision))
    if has_extrapolated_stock(model, decision):
        outcome = max(outcome, _predict_stock_outcome(model, decision.action), key=_get_time)
    return _delay_outcome(outcome, _predict_downlink_end(model, outcome.time_s))


def _get_time(outcome: Outcome) -> float:
    return outcome.time_s


def _predict_stock_outcome(model: CostModel, action: Action) -> Outcome:
    """Return the job on the tiles that the leader collects, or after it has completed its stock.

    The predictor rates those tiles as it will rate the scheduled rounds.
    """
    ideal = model.roll_forward(action._replace(target_name=IDEAL))
    completed = _delay_outcome(ideal, model.stock_growth.completion_s)
    return min(model.roll_forward(action), completed, key=_get_time)


def _delay_outcome(outcome: Outcome, time_s: float) -> Outcome:
    if time_s <= outcome.time_s:
        return outcome
    return outcome._replace(time_s=time_s, expected_s=max(outcome.expected_s, time_s))


def _predict_scheduled_time(model: CostModel, decision: Decision) -> float:
    """Return the time to the target if every ground-led round lasted like the next real one.

    Only the scheduler knows when the satellites can complete a round that outlasts a pass.
    """
    scenario, world, outcome = model.scenario, model.world, decision.outcome
    _, predictor, demand = model.options[decision.action.option_index]
    if not can_downlink_update(world, demand.cost, scenario.training.horizon_s):
        return float("inf")
    if outcome.round_s <= scenario.training.contact_wait_s:
        return outcome.time_s
    wait_s = model.cohorts.bounds_s[0] - model.snapshot.time_s
    later = delay_snapshot(model.snapshot, world, wait_s)
    arguments = predictor, model.budget, later, demand, outcome.round_s, TransferReservation()
    if draft := draft_round(scenario, world, *arguments):
        round_s = draft.forest.deadline_s - later.time_s
    else:
        round_s = outcome.round_s + get_max_wait(scenario.training, world, None)
    return wait_s + outcome.round_count * round_s


def _predict_downlink_end(model: CostModel, time_s: float) -> float:
    """Return the least time by which all downlinks can carry the final checkpoints.

    The cost model's time_s assumes that two of them overlap, and that one pass suffices.
    """
    origin_s = model.snapshot.time_s
    start_s = origin_s + max(time_s - model.final_downlink_s, 0)
    if start_s >= model.cohorts.timeline.bounds_s[-1]:
        return time_s  # Distant contacts are slow to generate.
    bits = STREAK_LENGTH * count_checkpoint_bits(model.scenario)
    return start_s - origin_s + estimate_ground_transfer(model.world, start_s, bits, False)
