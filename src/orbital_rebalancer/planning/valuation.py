"""The energy that transfers may take from the batteries' training reserves and the budget."""

import math

import msgspec
import numpy as np

from orbital_rebalancer.planning.demand import Demand, PlanningContext
from orbital_rebalancer.planning.routing.state import RoutingState
from orbital_rebalancer.planning.scheduling.pricing import TransferEnergy
from orbital_rebalancer.planning.tuning import TUNING
from orbital_rebalancer.prediction.placements import match_requests


def compute_transfer_allowance(context: PlanningContext, demand: Demand) -> float:
    """Return the watt-hours of training.energy_budget_wh that training does not need."""
    model = context.job_model
    if model.remaining_wh == math.inf:
        return math.inf
    strategy = model.choose_strategy(context.held_counts)
    training_wh = TUNING.budget_margin * model.count_remaining_rounds(strategy) * strategy.round_wh
    # A planned move has been weighed against the budget together with the training after it.
    planned_wh = demand.reason.energy_wh if demand.reason else 0.0
    return max(model.remaining_wh - training_wh, min(planned_wh, model.remaining_wh / 2), 0)


def limit_to_training_reserve(
    demand: Demand, context: PlanningContext, state: RoutingState, energy: TransferEnergy
) -> tuple[Demand, RoutingState]:
    """Let a mandatory demand displace training only while its predicted gain exceeds its cost.

    If the whole demand has no net gain, it gets the surplus energy. A fleet without any serves
    the most profitable prefix of the demand's segments instead, which is the rarest classes.
    """
    if (state.energy_budgets_wh <= energy.surplus_wh).all():
        return demand, state
    # The typical hop may be priced as surplus, but displaced training never is.
    price_ratio = energy.training_price_s_per_wh / float(np.median(energy.prices_s_per_wh))
    model, held_counts = context.job_model, context.held_counts
    offer_counts, unmoved_s = demand.offer_counts.sum(2), model.choose_strategy(held_counts).time_s
    hop_counts = model.reach.count_hops(offer_counts > 0).clip(1, TUNING.max_hop_count)

    def predict_saving(segment_count: int) -> float:
        """Return the time that the first segment_count segments save, net of their cost."""
        request_counts = demand.request_counts[..., :segment_count].sum(2)
        counts = match_requests(held_counts, request_counts, offer_counts)
        saved_share = 1 - model.choose_strategy(counts).time_s / unmoved_s
        tile_hop_count = float((np.maximum(counts - held_counts, 0) * hop_counts).sum())
        saving_s = max(context.remaining_s - context.arrival_s, 0) * saved_share
        return saving_s - price_ratio * context.hop_cost_s * tile_hop_count

    segment_count = demand.request_counts.shape[2]
    if predict_saving(segment_count) > 0:
        return demand, state
    if np.median(energy.prices_s_per_wh) == energy.training_price_s_per_wh:
        savings_s = [0.0, *map(predict_saving, range(1, segment_count))]
        if best_count := int(np.argmax(savings_s)):
            request_counts = demand.request_counts * (np.arange(segment_count) < best_count)
            return msgspec.structs.replace(demand, request_counts=request_counts), state
    return demand, msgspec.structs.replace(state, energy_budgets_wh=energy.surplus_wh)
