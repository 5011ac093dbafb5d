"""The product's policy: request the tiles whose predicted time saving exceeds their cost."""

from collections.abc import Iterator

import numpy as np

from orbital_rebalancer.base.arrays import FloatArray, IntArray
from orbital_rebalancer.planning.demand import Demand, PolicyContext
from orbital_rebalancer.planning.policies.balance import compute_balanced_counts
from orbital_rebalancer.planning.policies.no_transfer import NonePolicy
from orbital_rebalancer.prediction.gains import compute_class_gains, predict_held_rounds

QUOTA_LEVELS = np.array([0, 1 / 8, 1 / 4, 1 / 2, 1, 1.75, 3])
UNIFORM_LEVELS = np.array([0, 1 / 128, 1 / 32, 1 / 8, 1 / 4, 1 / 2, 3 / 4, 1, 1.4, 2, 4])
"""Breakpoints of the value curves, relative to a class's share of a balanced sample or store."""

LONG_ROUND_RATIO = 3
LONG_ROUND_SHARE = 0.1
"""Automatic rounds vary with the contacts: this share is valued at that multiple of the samples."""

TYPICAL_HOP_COUNT = 2.0
MIN_SAVING_SHARE = 0.001
"""No demand unless the best placement saves this share of the remaining time, net of its cost."""
MIN_GAIN_PER_MOVED_SHARE = 0.005
"""However cheap a hop is, moving 1% of the tiles must save this times 1% of the remaining time."""
LOSS_MARGIN = 0.25
"""Senders' losses are overstated by this share, so that a revised prediction reverses no move."""


class PlannedPolicy:
    """Turns the predictor into concave value curves per satellite and class.

    Predicted rounds are convex in the total skew, so a tile's gain at the current placement
    overstates what the last tile of a joint move is worth. The curves are therefore taken at a
    reference placement: the best of a few whole candidates, net of their estimated cost.
    """

    def compute_demand(self, context: PolicyContext) -> Demand:
        held_counts, useful_s = context.held_counts, context.remaining_s - context.arrival_s
        if useful_s <= 0:
            return NonePolicy().compute_demand(context)
        model = _TimeModel(context)
        min_gain_s = MIN_GAIN_PER_MOVED_SHARE * useful_s / max(held_counts.sum(), 1)
        tile_cost_s = TYPICAL_HOP_COUNT * context.hop_cost_s + min_gain_s
        levels = _compute_levels(context)
        reference_counts, best_saving_s = None, MIN_SAVING_SHARE * context.remaining_s
        for counts in _generate_candidates(held_counts, levels):
            saving_s = useful_s * (1 - model.predict_share(counts))
            saving_s -= tile_cost_s * np.maximum(counts - held_counts, 0).sum()
            if saving_s > best_saving_s:
                reference_counts, best_saving_s = counts, saving_s
        if reference_counts is None:
            return NonePolicy().compute_demand(context)
        bounds = np.broadcast_to(levels[:, None], (*held_counts.shape, levels.shape[1]))
        values_s = useful_s * model.compute_gains(reference_counts, bounds)
        return _build_demand(held_counts, bounds, values_s, min_gain_s)


class _TimeModel:
    """The remaining time as a share of that at the current placement, averaged over round sizes."""

    def __init__(self, context: PolicyContext) -> None:
        training = context.scenario.training
        self._predictor, self._sampler = context.predictor, training.sampler
        sizes = [(context.sample_totals, 1.0)]
        if training.samples_per_round == "auto":
            long_totals = np.minimum(
                LONG_ROUND_RATIO * context.sample_totals, training.max_samples_per_round
            )
            sizes = [(context.sample_totals, 1 - LONG_ROUND_SHARE), (long_totals, LONG_ROUND_SHARE)]
        self._terms = [
            (totals, share / self._predict_rounds(context.held_counts, totals))
            for totals, share in sizes
        ]

    def predict_share(self, counts: FloatArray) -> float:
        return sum(weight * self._predict_rounds(counts, totals) for totals, weight in self._terms)

    def compute_gains(self, counts: FloatArray, bounds: IntArray) -> FloatArray:
        """Return the share that is saved if one count alone is replaced by each of its bounds."""
        gains = np.zeros(bounds.shape)
        for totals, weight in self._terms:
            gains += weight * compute_class_gains(
                self._predictor, counts, totals, self._sampler, bounds
            )
        return gains

    def _predict_rounds(self, counts: FloatArray | IntArray, totals: IntArray) -> float:
        return predict_held_rounds(self._predictor, counts, totals, self._sampler)


def _compute_levels(context: PolicyContext) -> IntArray:
    """Return each satellite's ascending breakpoints. The last is at least its largest count."""
    held_counts = context.held_counts
    if context.scenario.training.sampler == "quota":
        levels = np.outer(context.sample_totals, QUOTA_LEVELS)
    else:
        # Breakpoints that followed the held total would move with every transfer.
        totals = np.maximum(context.initial_counts.sum(1), context.sample_totals)
        levels = np.outer(totals, UNIFORM_LEVELS)
    levels = np.ceil(levels / held_counts.shape[1]).astype(np.int64)
    return np.column_stack([levels, np.maximum(levels[:, -1], held_counts.max(1))])


def _generate_candidates(held_counts: IntArray, levels: IntArray) -> Iterator[FloatArray]:
    """Yield placements that raise every class to a level, or move towards the global mix."""
    for floor_counts in levels.T[1:-1]:
        deficits = np.maximum(floor_counts[:, None] - held_counts, 0)
        surpluses = np.maximum(held_counts - floor_counts[:, None], 0)
        moved_counts = np.minimum(deficits.sum(0), surpluses.sum(0))
        yield (
            held_counts
            + deficits * moved_counts / np.maximum(deficits.sum(0), 1)
            - surpluses * moved_counts / np.maximum(surpluses.sum(0), 1)
        )
    changes = compute_balanced_counts(held_counts) - held_counts
    for share in (0.001, 0.004, 0.016, 0.06, 0.25, 1.0):
        yield np.asarray(held_counts + share * changes, np.float64)


def _build_demand(
    held_counts: IntArray, bounds: IntArray, values_s: FloatArray, min_gain_s: float
) -> Demand:
    """Split the curves at the held counts: segments above are requests, those below offers."""
    widths = np.diff(bounds)
    slopes_s = np.diff(values_s) / np.maximum(widths, 1)
    # The smallest non-increasing majorant: no tile is worth less than a later one.
    slopes_s = np.where(widths > 0, slopes_s, -np.inf)
    slopes_s = np.maximum.accumulate(slopes_s[..., ::-1], axis=-1)[..., ::-1]
    slopes_s = np.where(widths > 0, slopes_s, 0.0)
    offer_counts = np.diff(np.minimum(bounds, held_counts[..., None]))
    losses_s = slopes_s + LOSS_MARGIN * np.abs(slopes_s)
    gains_s = slopes_s - min_gain_s
    least_losses_s = losses_s.min((0, 2), where=offer_counts > 0, initial=np.inf)
    return Demand(
        request_counts=np.where(gains_s > least_losses_s[:, None], widths - offer_counts, 0),
        request_gains_s=gains_s,
        offer_counts=offer_counts,
        offer_losses_s=losses_s,
    )
