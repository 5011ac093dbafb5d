"""The recipe of a round whose trainers have already drawn their few tiles several times.

Replay then makes the model memorize those tiles. journal/scarce-tiles.md has the measurements.
"""

import msgspec
import numpy as np

from orbital_rebalancer.base.arrays import IntArray
from orbital_rebalancer.records.recipe import Recipe
from orbital_rebalancer.scenario.schema import TrainingSettings

MAX_REPLAY_DRAW_COUNT = 2.0
"""Replay ends, and shifts begin, once a sampled tile has been drawn this often on average."""


def adapt_to_reuse(
    recipe: Recipe,
    training: TrainingSettings,
    sample_counts: IntArray,
    held_counts: IntArray,
    round_count: int,
) -> Recipe:
    """Return the recipe for sample_counts[N, C], as if round_count such rounds had preceded it."""
    class_totals, tile_counts = sample_counts.sum(0), sample_counts.any(1) @ held_counts
    draw_counts = round_count * class_totals / np.maximum(tile_counts, 1)
    if class_totals @ draw_counts <= MAX_REPLAY_DRAW_COUNT * class_totals.sum():
        return recipe
    replay_share = training.replay_share or 0.0
    return msgspec.structs.replace(recipe, replay_share=replay_share, shifts=recipe.augments)
