"""The recipes that a job may use: an algorithm's tuned settings, under the scenario's own keys."""

from collections.abc import Mapping
from typing import Any

import msgspec
import numpy as np

from orbital_rebalancer.base.arrays import IntArray
from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.records.recipe import EXACT_BITS, FLOAT_BITS, Recipe
from orbital_rebalancer.scenario.schema import Scenario, TrainingSettings
from orbital_rebalancer.training.algorithms.registry import load_algorithm
from orbital_rebalancer.training.cost import compute_round_cost
from orbital_rebalancer.training.deep_recipes import DEEP_SETTINGS, is_deep, list_deep_settings
from orbital_rebalancer.training.layout import ParameterLayout

DEFAULT_BITS = 8
AUTO_ALGORITHMS = ("kfac", "soap", "local_soap", "local_kfac")
LONG_ROUND_SAMPLES = 1000
"""Local steps pay once a broadcast lasts as long as training on this many samples."""
MIN_CLASS_COVERAGE = 0.7
"""Local steps need the average satellite to hold this share of the classes."""


def build_recipe(
    algorithm: str, training: TrainingSettings, settings: Mapping[str, Any] = {}
) -> Recipe:
    """Apply the algorithm's defaults, then settings, and then the keys that training sets."""
    values: dict[str, Any] = {"broadcast_bits": DEFAULT_BITS, "update_bits": DEFAULT_BITS}
    values |= {**load_algorithm(algorithm).defaults, **settings}
    if training.update_bits == EXACT_BITS:
        values["broadcast_bits"] = FLOAT_BITS
    defaults = TrainingSettings()
    for name in Recipe.__struct_fields__:
        if getattr(training, name, None) != getattr(defaults, name, None):
            values[name] = getattr(training, name)
    if "logit_adjustment" in values:
        values["logit_adjustment"] = float(values["logit_adjustment"])
    try:
        return msgspec.convert(values | {"algorithm": algorithm}, Recipe)
    except msgspec.ValidationError as error:
        raise InputError(f"training.algorithm = {algorithm!r}: defaults: {error}.") from error


def list_recipes(scenario: Scenario, layout: ParameterLayout) -> list[Recipe]:
    """Return the candidates of algorithm = "auto", or the one recipe that the scenario names."""
    training = scenario.training
    if training.algorithm != "auto":
        settings = DEEP_SETTINGS.get(training.algorithm, {}) if is_deep(layout) else {}
        return [build_recipe(training.algorithm, training, settings)]
    candidates: dict[str, dict[str, Any]] = {name: {} for name in AUTO_ALGORITHMS}
    if is_deep(layout):
        candidates = list_deep_settings(scenario, layout)
    return [
        build_recipe(name, training, settings | {"has_recovery": True})
        for name, settings in candidates.items()
    ]


def choose_recipe(scenario: Scenario, layout: ParameterLayout, held_counts: IntArray) -> Recipe:
    """Take local steps if rounds are long and satellites hold most classes, else one gradient."""
    recipes = list_recipes(scenario, layout)
    uplink_rate_bps = scenario.ground.uplink_rate_bps or scenario.ground.rate_bps
    link_count = max(len(scenario.ground.stations), 1) * scenario.ground.terminal_count
    broadcast_bits = compute_round_cost(recipes[0], layout, scenario).broadcast_bits
    broadcast_s = broadcast_bits / (uplink_rate_bps * link_count)
    is_long = broadcast_s * scenario.training.tiles_per_s >= LONG_ROUND_SAMPLES
    coverage = np.mean(held_counts[held_counts.any(axis=1)] >= recipes[-1].batch_size)
    return recipes[-1] if is_long and coverage >= MIN_CLASS_COVERAGE else recipes[0]
