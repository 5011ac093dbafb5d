"""Exact counts that travel in an update, so that the server knows what a sum consists of."""

from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from orbital_rebalancer.base.arrays import Float32Array, IntArray
from orbital_rebalancer.records.recipe import Recipe
from orbital_rebalancer.records.updates import PackedUpdate
from orbital_rebalancer.training.models.layout import ParameterLayout
from orbital_rebalancer.training.models.whitening import count_moment_values

LOSS_SCALE = 2**24


class Tally(NamedTuple):
    class_counts: IntArray
    """The samples of each class."""
    prior_loss_sum: float
    """Their summed loss under logits of 0, which is that of a model that has learned nothing."""
    input_moments: IntArray = np.empty(0, np.int64)
    """See training.whitening."""

    @property
    def sample_count(self) -> int:
        return int(self.class_counts.sum())


def count_tally_values(layout: ParameterLayout, recipe: Recipe) -> int:
    """Return how many values at the end of PackedUpdate.exact are the tally."""
    return count_moment_values(layout, recipe) + layout.class_count + 1 if recipe.has_tally else 0


def encode_tally(
    class_counts: IntArray, class_weights: Float32Array | None, logit_offsets: Float32Array
) -> IntArray:
    """Return the values that follow the input moments in the exact part of an update."""
    offsets = logit_offsets.astype(np.float64)
    losses = np.logaddexp.reduce(offsets) - offsets
    if class_weights is not None:
        losses *= class_weights
    return np.array([*class_counts.tolist(), round(float(losses.dot(class_counts)) * LOSS_SCALE)])


def split_tally(
    layout: ParameterLayout, recipe: Recipe, total: PackedUpdate
) -> tuple[PackedUpdate, Tally | None]:
    """Return the part of total that the UpdateCodec decodes, and the tally if recipe has one."""
    if not (count := count_tally_values(layout, recipe)):
        return total, None
    moments, class_counts = np.split(total.exact[-count:-1], [-layout.class_count])
    tally = Tally(class_counts, float(total.exact[-1]) / LOSS_SCALE, moments)
    return replace(total, exact=total.exact[:-count]), tally
