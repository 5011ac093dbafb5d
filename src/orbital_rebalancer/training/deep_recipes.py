"""The candidates of algorithm = "auto" for deep models (journal/deep-model-recipes.md)."""

from typing import Any

import msgspec
import numpy as np

from orbital_rebalancer.base.arrays import IntArray
from orbital_rebalancer.records.recipe import Recipe
from orbital_rebalancer.scenario.schema import Scenario
from orbital_rebalancer.training.algorithms.registry import ALGORITHMS, WHITENING_SETTINGS
from orbital_rebalancer.training.models.layout import ParameterLayout

MAX_SHALLOW_MATRIX_COUNT = 4
MAX_SHALLOW_WIDTH = 128
MIN_VERY_DEEP_MATRIX_COUNT = 10
TUNED_MATRIX_COUNT = 6
"""Of conv_net, on which the settings were tuned."""

MIN_BATCH_NORM_TILE_COUNT = 10
"""Batch statistics work with this many tiles of each class (journal/deep-model-recipes.md)."""
MAX_DEFICIT_SHARE = 0.1
"""The share of the pairs of a satellite and a class that may have fewer."""
SOAP_SETTINGS = {
    "batch_size": 64,
    "update_bits": 8,
    "server_learning_rate": 0.04,
    "server_momentum": 0.75,
    "second_moment_decay": 0.85,
    "weight_decay": 0.1,
    "warmup_rounds": 3,
    "rate_decay": 0.011,
    "average_decay": 0.9,
    "first_layer_ratio": 1.0,
    "last_layer_ratio": 1.0,
    "output_damping": 0.001,
}
KFAC_SETTINGS = {
    **WHITENING_SETTINGS,
    "initial_scale": 0.8,
    "orthogonalizes": False,
    "average_ramp": 9,
    "pooled_weight": 2.0,
    "batch_size": 64,
    "update_bits": 12,
    "server_learning_rate": 0.06,
    "server_momentum": 0.7,
    "second_moment_decay": 0.6,
    "weight_decay": 0.3,
    "rate_decay": 0.02,
    "rate_decay_power": 1.0,
    "average_decay": 0.9,
    "first_layer_ratio": 1.0,
    "last_layer_ratio": 1.0,
    "vector_ratio": 0.1,
    "max_factor_size": 320,
    "statistics_share": 0.06,
    "input_damping": 0.0008,
    "output_damping": 0.07,
    "max_relative_step": 0.15,
}
FINE_TUNING_SETTINGS = {
    "scales_outputs": True,
    "server_learning_rate": 0.8,
    "max_relative_step": 0.04,
    "max_loss_decrease": 1.2,
    "weight_decay": 0.0,
    "rate_decay": 0.1,
    "rate_decay_power": 1.0,
    "last_layer_ratio": 0.3,
    "vector_ratio": 0.002,
    "output_power": 0.55,
    "input_damping": 0.015,
    "output_damping": 0.03,
}
"""Of shampoo, for a very deep pretrained model (journal/fine-tuning.md)."""
DEEP_SETTINGS = {"soap": SOAP_SETTINGS, "kfac": KFAC_SETTINGS}


def is_deep(layout: ParameterLayout) -> bool:
    """Return whether the model is more than a few narrow layers without normalization."""
    matrices = layout.matrices
    return bool(
        len(matrices) > MAX_SHALLOW_MATRIX_COUNT
        or layout.vectors
        or layout.buffers
        or any(not matrix.rows_per_tile for matrix in matrices)
        or any(matrix.input_count > MAX_SHALLOW_WIDTH for matrix in matrices[1:])
    )


def is_very_deep(layout: ParameterLayout) -> bool:
    """Return whether a small gain in each layer compounds to a vanishing signal."""
    return len(layout.matrices) >= MIN_VERY_DEEP_MATRIX_COUNT


def _build_very_deep_settings(layout: ParameterLayout) -> dict[str, Any]:
    """Shampoo shrinks each layer less, and takes shorter steps (journal/stock-models.md)."""
    defaults, depth_ratio = (
        ALGORITHMS["shampoo"].defaults,
        TUNED_MATRIX_COUNT / len(layout.matrices),
    )
    return {
        "initial_scale": defaults["initial_scale"] ** depth_ratio,
        "server_learning_rate": defaults["server_learning_rate"] * depth_ratio**0.3,
    }


def list_deep_settings(layout: ParameterLayout, has_slow_uplink: bool) -> dict[str, dict[str, Any]]:
    """Return each candidate algorithm, with the settings that replace its defaults."""
    candidates: dict[str, dict[str, Any]] = {"shampoo": {}}
    # K-FAC's factors narrow the broadcast to a third, and make an update five times as large.
    if has_slow_uplink and all(matrix.rows_per_tile for matrix in layout.matrices):
        candidates["kfac"] = KFAC_SETTINGS
    candidates["local_muon"] = {}
    if layout.is_pretrained:
        candidates = {"shampoo": FINE_TUNING_SETTINGS if is_very_deep(layout) else {}}
    elif is_very_deep(layout):
        candidates["shampoo"] = _build_very_deep_settings(layout)
    return candidates


def should_freeze_statistics(scenario: Scenario, layout: ParameterLayout) -> bool:
    """Return whether BatchNorm trains with its running statistics. Only "auto" chooses that."""
    # The statistics of a batch with few classes differ from the fleet's, and training stalls.
    data = scenario.data
    is_skewed = data.skew != "iid" or data.label_counts is not None or data.has_manifest
    starts_skewed = is_skewed and scenario.planner.policy not in ("free", "full-first")
    is_chosen = scenario.training.algorithm == "auto"
    return is_chosen and layout.has_batch_statistics and (layout.is_pretrained or starts_skewed)


def adapt_to_incomplete_move(
    recipe: Recipe, scenario: Scenario, layout: ParameterLayout, held_counts: IntArray
) -> Recipe:
    """Freeze the statistics if the move of full-first has left held_counts[N, C] skewed."""
    is_chosen = scenario.training.algorithm == "auto" and layout.has_batch_statistics
    if not is_chosen or scenario.planner.policy != "full-first":
        return recipe
    balanced_counts = np.outer(held_counts.sum(1), held_counts.sum(0) / max(held_counts.sum(), 1))
    required_counts = np.minimum(balanced_counts // 2, MIN_BATCH_NORM_TILE_COUNT)
    if (held_counts < required_counts).sum() <= MAX_DEFICIT_SHARE * (required_counts > 0).sum():
        return recipe
    return msgspec.structs.replace(recipe, freezes_statistics=True)
