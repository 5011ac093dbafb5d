"""The product's policy: the move after which the best training strategy finishes soonest."""

import math
from functools import cache
from typing import NamedTuple

import numpy as np

from orbital_rebalancer.base.arrays import FloatArray, IntArray
from orbital_rebalancer.planning.demand import Demand, PlanningContext, PolicyContext
from orbital_rebalancer.planning.job_model import (
    GridPoint,
    Strategy,
    search_local_minimum,
)
from orbital_rebalancer.planning.policies.balance import compute_balanced_counts
from orbital_rebalancer.planning.policies.no_transfer import NonePolicy
from orbital_rebalancer.planning.tuning import TUNING
from orbital_rebalancer.prediction.placements import match_requests
from orbital_rebalancer.records.move_reason import MoveReason

SEGMENT_BOUNDS = np.array([0, 1 / 16, 1 / 4, 1 / 2, 1])
"""Shares of the floor at which a tile's gain halves, so that every class arrives early."""

RECEIVER_STREAM = 0x2ECE1
"""Separates the random stream that orders equal receivers from the seed's other uses."""


class Move(NamedTuple):
    """Raises some satellites to a floor in every class."""

    floor_counts: IntArray
    """Per class. A scarce class has a lower floor."""
    request_counts: IntArray
    tile_count: float
    tile_hop_count: float
    delivery_s: float
    strategy: Strategy
    """The best one once the tiles have arrived."""


class PlannedPolicy:
    """Searches the floor and the number of receivers, each with its own best training strategy."""

    def compute_demand(self, context: PolicyContext) -> Demand:
        assert isinstance(context, PlanningContext)
        demand = None
        if context.remaining_s > context.arrival_s:
            demand = _MoveSearch(context).find_demand()
        return demand or NonePolicy().compute_demand(context)


class _MoveSearch:
    """The grid point (i, j) halves the highest floor i times and the receivers j times."""

    def __init__(self, context: PlanningContext) -> None:
        self._context, self._model = context, context.job_model
        self._held_counts = held_counts = context.held_counts
        self._unmoved = self._model.choose_strategy(held_counts)
        can_train = self._model.reach.can_train
        # Tiles arrive after the next round at the earliest.
        self._training_shares = can_train[min(1, len(can_train) - 1) :].mean(0)
        self._candidate_count = int(np.count_nonzero(self._training_shares))
        self._class_weights = np.ones(held_counts.shape[1])
        rng = np.random.default_rng([context.scenario.seed, RECEIVER_STREAM])
        self._tie_breakers = rng.permutation(len(held_counts))
        self._max_floor = max(float(context.initial_counts.mean()), 1.0)
        self._build_move = cache(self._build_uncached_move)

    def find_demand(self) -> Demand | None:
        """Return the demand of the best move, or None if it saves too little.

        A move must save min_move_gain, and the first one a whole round besides.
        """
        model, context = self._model, self._context
        unmoved_s, unmoved_wh = self._predict_outcome([])
        max_time_s = (1 - TUNING.min_move_gain) * unmoved_s
        if (context.held_counts <= context.initial_counts).all():
            max_time_s -= self._unmoved.round_s  # A run ends at a whole round.
        if max_time_s <= 0:
            return None
        max_objective = model.compute_objective(max_time_s, unmoved_wh)
        no_counts, bounds = np.zeros(0, np.int64), {}
        for strategy in model.list_strategies(compute_balanced_counts(self._held_counts)):
            outcome = self._predict_outcome([Move(no_counts, no_counts, 0, 0, 0, strategy)])
            if (objective := model.compute_objective(*outcome)) <= max_objective:
                bounds[strategy] = objective
        if not bounds:
            return None  # Balancing has no gain even at zero latency and cost.
        self._model = model.restrict_options({strategy.option_index for strategy in bounds})
        if model.has_transient_trainers or model.reach.dwell_s < unmoved_s:
            stages = self._supply_newcomers(min(bounds, key=bounds.__getitem__))
        else:
            stages = self._search_stages()
        move = stages[-1]
        if move.tile_count < 1 or self._score_stages(stages) > max_objective:
            return None
        reason = MoveReason(
            time_s=self._context.time_s,
            floor_count=int(move.floor_counts.max()),
            receiver_count=int(move.request_counts.any(1).sum()),
            tile_count=round(move.tile_count),
            unmoved_algorithm=model.options[self._unmoved.option_index].algorithm,
            unmoved_remaining_s=unmoved_s,
            algorithm=model.options[move.strategy.option_index].algorithm,
            gain_s=unmoved_s - self._predict_outcome(stages)[0],
            cost_s=move.tile_hop_count * self._context.hop_cost_s,
            energy_wh=move.tile_hop_count * model.tile_wh,
            delivery_s=move.delivery_s,
            delays_training=self._predict_delayed(stages) < self._predict_overlapped(stages),
        )
        return self._build_demand(move, reason)

    def _list_stages(self, point: GridPoint) -> list[Move]:
        """Return the move and the lower floors that it passes, in their order of delivery."""
        indices = [point[0] + offset for offset in (4, 2, 0)]
        return [self._build_move((i, point[1])) for i in indices if 2**i <= self._max_floor]

    def _supply_newcomers(self, balanced: Strategy) -> list[Move]:
        """Return the move of a job whose trainers change before any one move is complete.

        Every satellite in reach requests enough of each class for itself and for those that
        will replace it. The gain is that of all such moves.
        """
        self._training_shares = 1.0 * self._model.reach.can_train[0]
        if self._model.has_transient_trainers:
            self._weight_requests()
        self._candidate_count = int(np.count_nonzero(self._training_shares))
        index = max(
            int(math.log2(self._max_floor / balanced.sample_total / self._model.reach.turnover)), 0
        )
        move = self._build_move((index, 0))
        # Training profits once the first segment has arrived.
        dwell_s = self._model.reach.dwell_s
        delivery_s = min(float(SEGMENT_BOUNDS[1]) * move.delivery_s, dwell_s)
        is_usable = self._model.tile_s * self._held_counts.shape[1] <= dwell_s
        return [
            move._replace(delivery_s=delivery_s, strategy=balanced if is_usable else self._unmoved)
        ]

    def _weight_requests(self) -> None:
        """Prioritize the satellites that stay in reach, and the classes that will be scarce."""
        can_train = self._model.reach.can_train[: TUNING.supply_slice_count]
        self._training_shares = can_train[0] * can_train[1:].mean(0)
        pooled_counts = can_train.astype(np.int64) @ self._held_counts
        self._class_weights = (1 / (pooled_counts + TUNING.scarce_tile_count)).mean(0)

    def _search_stages(self) -> list[Move]:
        shape = int(math.log2(self._max_floor)) + 1, max(self._candidate_count.bit_length() - 1, 1)
        start = min(((index, 0) for index in range(0, shape[0], 2)), key=self._rank_point)
        return self._list_stages(search_local_minimum(self._rank_point, start, shape))

    def _rank_point(self, point: GridPoint) -> float:
        """Prefer the smaller of two moves that are about equally good, however cheap a hop is."""
        stages = self._list_stages(point)
        if (hop_count := stages[-1].tile_hop_count) < 1:
            return math.inf
        return self._score_stages(stages) + TUNING.move_tolerance * math.log2(hop_count)

    def _score_stages(self, stages: list[Move]) -> float:
        (time_s, energy_wh), hop_count = self._predict_outcome(stages), stages[-1].tile_hop_count
        return self._model.compute_objective(
            time_s + hop_count * self._context.hop_cost_s,
            energy_wh + hop_count * self._model.tile_wh,
        )

    def _predict_outcome(self, stages: list[Move]) -> tuple[float, float]:
        """Return the remaining time and the training energy."""
        return min(self._predict_overlapped(stages), self._predict_delayed(stages))

    def _predict_delayed(self, stages: list[Move]) -> tuple[float, float]:
        """The first round waits for the tiles, which pays if they take less time than it."""
        if not stages or self._model.current_index is not None:
            return math.inf, math.inf
        strategy = stages[-1].strategy
        wait_s = stages[-1].delivery_s + self._context.scenario.ground.round_overhead_s
        energy_wh = TUNING.budget_margin * strategy.round_count * strategy.round_wh
        return wait_s + strategy.time_s, energy_wh

    def _predict_overlapped(self, stages: list[Move]) -> tuple[float, float]:
        """Training goes on, and uses each stage from the round after its delivery."""
        strategy, time_s, energy_wh = self._unmoved, 0.0, 0.0
        remaining_count = self._model.count_remaining_rounds(strategy)
        for stage in stages:
            wait_s = max(stage.delivery_s, 1e-9) - time_s
            round_count = max(math.ceil(wait_s / strategy.round_s), 0)
            later_share = (remaining_count - round_count) / strategy.round_count
            later_count = max(later_share * stage.strategy.round_count, 1)
            if stage.strategy.option_index != strategy.option_index:
                later_count = self._model.add_switch_cost(stage.strategy, later_count)
            unchanged_s = (remaining_count - round_count) * strategy.round_s
            if later_count * stage.strategy.round_s < unchanged_s:
                time_s += round_count * strategy.round_s
                energy_wh += round_count * strategy.round_wh
                strategy, remaining_count = stage.strategy, later_count
        energy_wh += remaining_count * strategy.round_wh
        return time_s + remaining_count * strategy.round_s, TUNING.budget_margin * energy_wh

    def _build_uncached_move(self, point: GridPoint) -> Move:
        context, model, held_counts = self._context, self._model, self._held_counts
        receiver_count = max(math.ceil(self._candidate_count / 2 ** point[1]), 1)
        floor_counts = np.minimum(
            math.ceil(self._max_floor / 2 ** point[0]), held_counts.sum(0) // receiver_count
        )
        offer_counts = self._count_offers(floor_counts)
        deficits = np.maximum(floor_counts - held_counts, 0)
        # A sender with a few spare tiles does not shorten the typical route.
        is_source = offer_counts >= np.maximum(np.minimum(floor_counts, offer_counts.max(0) / 2), 1)
        hop_counts = np.maximum(model.reach.count_hops(is_source), 1)
        if np.isinf(hop_counts).any():
            any_hop_counts = np.maximum(model.reach.count_hops(offer_counts > 0), 1)
            hop_counts = np.where(np.isinf(hop_counts), any_hop_counts, hop_counts)
        order = np.lexsort((self._tie_breakers, deficits.sum(1), -self._training_shares))
        is_requested = np.isfinite(hop_counts) & (held_counts >= context.initial_counts)
        is_requested[order[receiver_count:]] = False
        request_counts = deficits * is_requested
        counts = match_requests(held_counts, request_counts, offer_counts)
        received_counts = np.maximum(counts - held_counts, 0)
        tile_hop_counts = received_counts * np.where(is_requested, hop_counts, 0)
        tile_hop_count = float(tile_hop_counts.sum())
        delivery_s = self._estimate_delivery(received_counts.sum(1), tile_hop_count)
        is_usable = 0 < delivery_s <= min(model.reach.dwell_s, self._predict_outcome([])[0])
        return Move(
            floor_counts,
            request_counts,
            float(received_counts.sum()),
            tile_hop_count,
            delivery_s,
            model.choose_strategy(counts) if is_usable else self._unmoved,
        )

    def _count_offers(self, floor_counts: IntArray) -> IntArray:
        """A satellite keeps the floor, except for received tiles that it will not train on."""
        kept_counts = np.maximum(floor_counts, 1)
        own_counts = np.minimum(kept_counts, self._context.initial_counts)
        kept_counts = np.where(self._training_shares[:, None] > 0, kept_counts, own_counts)
        return np.asarray(np.maximum(self._held_counts - kept_counts, 0))

    def _estimate_delivery(self, received_counts: FloatArray, tile_hop_count: float) -> float:
        """Bound the time by the receivers' own links, and by all links that the routes can use."""
        if not received_counts.any():
            return 0.0
        context, reach, is_receiver = self._context, self._model.reach, received_counts > 0
        link_counts = reach.mesh.sum(axis=1)
        tile_count = float(received_counts.sum())
        is_on_route = reach.count_hops(is_receiver[:, None])[:, 0] < tile_hop_count / tile_count
        tiles_per_link = max(
            tile_count / max(link_counts[is_receiver].sum(), 1e-9),
            tile_hop_count / max(link_counts[is_on_route].sum(), 1e-9),
        )
        delay_s = max(context.arrival_s - context.round_s, 0)
        return float(delay_s + tiles_per_link * self._model.tile_s / TUNING.link_efficiency)

    def _build_demand(self, move: Move, reason: MoveReason) -> Demand:
        """Request up to the floor and offer what exceeds it, so that no satellite is emptied."""
        context, held_counts = self._context, self._held_counts
        levels = np.ceil(move.floor_counts[:, None] * SEGMENT_BOUNDS).astype(np.int64)
        target_counts = held_counts + move.request_counts
        request_counts = np.diff(np.clip(levels, held_counts[..., None], target_counts[..., None]))
        weights = self._training_shares[:, None, None] * 0.5 ** np.arange(request_counts.shape[2])
        weights = np.broadcast_to(weights * self._class_weights[:, None], request_counts.shape)
        mean_weight = (weights * request_counts).sum() / request_counts.sum()
        offer_counts = self._count_offers(move.floor_counts)
        # Routes take one more hop rather than leave a sender with under half of a class.
        surplus_counts = np.clip(held_counts - context.initial_counts // 2, 0, offer_counts)
        return Demand(
            request_counts=request_counts,
            request_gains_s=weights * (reason.gain_s / move.tile_count / mean_weight),
            offer_counts=np.stack([surplus_counts, offer_counts - surplus_counts], -1),
            offer_losses_s=np.broadcast_to([0.0, context.hop_cost_s], (*held_counts.shape, 2)),
            reason=reason,
        )
