"""The round at which moves are valued, and the energy that a fixed policy may take from it."""

import msgspec
import numpy as np

from orbital_rebalancer.base.arrays import IntArray
from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.planning.demand import Demand, PolicyContext
from orbital_rebalancer.planning.policies.balance import compute_balanced_counts
from orbital_rebalancer.planning.routing.state import RoutingState
from orbital_rebalancer.planning.scheduling.pricing import (
    RemainingWorkEstimate,
    TransferEnergy,
)
from orbital_rebalancer.prediction.gains import predict_held_rounds
from orbital_rebalancer.prediction.predictor import Predictor
from orbital_rebalancer.records.schedule import PlannerInput
from orbital_rebalancer.scenario.schema import TrainingSettings

SAMPLE_RATIOS = 2 ** np.arange(-1.5, 4.1, 0.5)
"""Multiples of the current samples a round that are tried for the balanced placement."""

MIN_DISTINCT_TILE_COUNT = 4000
"""Tiles of a class that the fleet's quotas should add up to."""

MAX_TILE_REUSE_COUNT = 50
"""Rounds in which one tile may be sampled before more distinct tiles are worth moving."""

TYPICAL_HOP_COUNT = 1.5


def choose_sample_totals(
    training: TrainingSettings,
    world: World,
    predictor: Predictor,
    snapshot: PlannerInput,
    outlook: RemainingWorkEstimate,
) -> IntArray:
    """Return the samples a round that the moves should be valued at.

    Skew favours short rounds, and short rounds hide the value of moving. With "auto" the moves
    are therefore valued at the round that would be best after balancing.
    """
    median_tiles_per_s = float(np.median(world.tiles_per_s))
    speed_shares = np.where(snapshot.silent, 0, world.tiles_per_s / median_tiles_per_s)
    balanced_counts = compute_balanced_counts(snapshot.held_counts)
    is_auto = training.samples_per_round == "auto"
    limit = training.max_samples_per_round if is_auto else int(training.samples_per_round)
    overhead_s = max(outlook.round_s - outlook.sample_total / median_tiles_per_s, 0)

    def predict_rounds(total: float) -> float:
        totals = np.minimum(total * speed_shares, limit)
        return predict_held_rounds(predictor, balanced_counts, totals, training.sampler)

    def predict_time(total: float) -> float:
        return predict_rounds(total) * (overhead_s + total / median_tiles_per_s)

    best_total = float(limit)
    if is_auto:
        trials = np.maximum(outlook.sample_total * SAMPLE_RATIOS, training.batch_size)
        best_total = min(np.unique(np.minimum(trials, limit)), key=predict_time)
    totals = np.minimum(best_total * speed_shares, limit)

    # The predictor sees only counts, so it is content with quotas that hold the same few tiles
    # in every round. Real training is not (journal/value-of-moves.md).
    ratio = MIN_DISTINCT_TILE_COUNT * balanced_counts.shape[1] / max(totals.sum(), 1)
    ratio = max(min(ratio, predict_rounds(best_total) / MAX_TILE_REUSE_COUNT), 1)
    return np.asarray(np.ceil(totals * ratio), np.int64)


def limit_to_training_reserve(
    demand: Demand, context: PolicyContext, state: RoutingState, energy: TransferEnergy
) -> tuple[Demand, RoutingState]:
    """Let a mandatory demand displace training only as far as the predictor says that it pays.

    If the whole demand does not pay, it gets the surplus energy. A fleet without a surplus serves
    the most profitable prefix of the demand's segments instead, which is the rarest classes.
    """
    # The typical hop may be priced as surplus, but displaced training never is.
    price_ratio = energy.training_price_s_per_wh / float(np.median(energy.prices_s_per_wh))
    context = msgspec.structs.replace(context, hop_cost_s=context.hop_cost_s * price_ratio)
    segment_count = demand.request_counts.shape[2]
    if _predict_saving(demand, context, segment_count) > 0:
        return demand, state
    if np.median(energy.prices_s_per_wh) == energy.training_price_s_per_wh:
        savings_s = [_predict_saving(demand, context, count) for count in range(segment_count)]
        if best_count := int(np.argmax(savings_s)):
            request_counts = demand.request_counts * (np.arange(segment_count) < best_count)
            return msgspec.structs.replace(demand, request_counts=request_counts), state
    return demand, msgspec.structs.replace(state, energy_budgets_wh=energy.surplus_wh)


def _predict_saving(demand: Demand, context: PolicyContext, segment_count: int) -> float:
    """Return the mission time that the first segment_count segments save, net of their cost."""
    requests, offers = demand.request_counts[..., :segment_count].sum(2), demand.offer_counts.sum(2)
    moved_counts = np.minimum(requests.sum(0), offers.sum(0))
    counts = context.held_counts + requests * moved_counts / np.maximum(requests.sum(0), 1)
    counts -= offers * moved_counts / np.maximum(offers.sum(0), 1)
    sampler = context.scenario.training.sampler
    before, after = (
        predict_held_rounds(context.predictor, placement, context.sample_totals, sampler)
        for placement in (context.held_counts, np.maximum(counts, 0))
    )
    saving_s = max(context.remaining_s - context.arrival_s, 0) * (1 - after / before)
    return float(saving_s - TYPICAL_HOP_COUNT * context.hop_cost_s * moved_counts.sum())
