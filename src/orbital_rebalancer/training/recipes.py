"""The recipes that a job may use: an algorithm's tuned settings, under the scenario's own keys."""

from collections.abc import Mapping
from typing import Any

import msgspec
import numpy as np

from orbital_rebalancer.base.arrays import IntArray, RecordArray
from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.base.legacy_readers import is_format_8_reading
from orbital_rebalancer.constellation.world import World
from orbital_rebalancer.records.recipe import EXACT_BITS, FLOAT_BITS, Recipe
from orbital_rebalancer.scenario.schema import Scenario, TrainingSettings
from orbital_rebalancer.training.algorithms.interface import ClientAlgorithm
from orbital_rebalancer.training.algorithms.registry import (
    ALGORITHMS,
    WHITENING_SETTINGS,
    load_algorithm,
)
from orbital_rebalancer.training.class_balance import compute_class_weights
from orbital_rebalancer.training.codecs.model_codec import MIN_GRID_BITS
from orbital_rebalancer.training.deep_recipes import (
    DEEP_SETTINGS,
    is_deep,
    list_deep_settings,
    should_freeze_statistics,
)
from orbital_rebalancer.training.models.layout import ParameterLayout
from orbital_rebalancer.training.sampler import compute_expected_samples

DEFAULT_BITS = 8
BITS_PER_WEIGHT_OCTAVE = 1.75
"""For each doubling of the largest class weight (journal/update-quantization.md)."""
TYPICAL_SAMPLE_COUNT = 32
"""Samples of each satellite in the round whose class weights determine update_bits."""
MAX_AUTO_UPDATE_BITS = 18
MIN_RARE_CLASS_BITS = 4
RARE_CLASS_HEADROOM = 5.0
"""The peak of a few satellites with a rare class varies severalfold between rounds."""
RARE_CLASS_HEADROOM_BITS = 2
AUTO_ALGORITHMS = ("shampoo", "kfac", "local_soap", "local_kfac")
TALLY_FIELDS = ("has_recovery", "whitening_power", "critical_sample_count")
"""The settings that read the tally."""
MIN_UPLINK_ASYMMETRY = 6
"""From this ratio of one downlink's rate to that of all uplinks, NARROW_SETTINGS are faster."""
NARROW_BITS = {"broadcast_bits": 3.0, "update_bits": 14}
NARROW_SETTINGS: dict[str, dict[str, Any]] = {
    "kfac": {
        "broadcast_bits": 2.7,
        "max_factor_size": 129,
        "input_damping": 0.003,
        "output_damping": 0.1,
        "weight_decay": 0.1,
    },
}
"""They shorten the broadcast and lengthen the update (journal/broadcast-quantization.md)."""


def build_recipe(
    algorithm: str, training: TrainingSettings, settings: Mapping[str, Any] = {}
) -> Recipe:
    """Apply the algorithm's defaults, then settings, and then the keys that training sets."""
    values: dict[str, Any] = {"broadcast_bits": DEFAULT_BITS, "update_bits": DEFAULT_BITS}
    values |= {**load_algorithm(algorithm).defaults, **settings}
    if training.update_bits == EXACT_BITS:
        values["broadcast_bits"] = FLOAT_BITS
    if isinstance(values.get("logit_adjustment"), bool):
        values["logit_adjustment"] = float(values["logit_adjustment"])
    default_whitening = values.pop("whitening", None)
    whitening = default_whitening if training.whitening is None else training.whitening
    adjustment_weight = values.get("logit_adjustment") or 1.0
    for name in Recipe.__struct_fields__:
        if getattr(training, name, None) not in (None, "auto"):
            values[name] = getattr(training, name)
    if training.logit_adjustment is not None:
        values["logit_adjustment"] = adjustment_weight * training.logit_adjustment
    if whitening:
        values = WHITENING_SETTINGS | values
    elif whitening is not None:
        values |= dict.fromkeys(WHITENING_SETTINGS, 0.0)
    values["has_tally"] = any(map(values.get, TALLY_FIELDS))
    values["has_exact_overflow"] = values["scales_statistics"] = algorithm not in ALGORITHMS and (
        load_algorithm(algorithm).client.get_statistic_shapes
        is not ClientAlgorithm.get_statistic_shapes
    )
    try:
        recipe = msgspec.convert(values | {"algorithm": algorithm}, Recipe)
    except msgspec.ValidationError as error:
        raise InputError(f"training.algorithm = {algorithm!r}: defaults: {error}.") from error
    # A recipe's bytes are charged, so only one that may send factors has the field.
    has_statistics = algorithm == "kfac" or algorithm not in ALGORITHMS
    if "sketches_factors" not in values and (
        has_statistics or recipe.broadcast_bits < MIN_GRID_BITS
    ):
        return msgspec.structs.replace(recipe, sketches_factors=recipe.update_bits != EXACT_BITS)
    return recipe


def list_recipes(
    scenario: Scenario,
    layout: ParameterLayout,
    world: World | None = None,
    label_counts: IntArray | None = None,
    is_led_from_orbit: bool = False,
) -> list[Recipe]:
    """Return the candidates of algorithm = "auto", or the one recipe that the scenario names.

    world supplies the link rates of a contact table, and label_counts[N, C] the class weights.
    A leader in orbit broadcasts over no uplink, so its broadcasts are never narrowed.
    """
    training = scenario.training
    uses_uplink = not (is_led_from_orbit or training.aggregator == "orbit")
    is_narrow = uses_uplink and compute_uplink_asymmetry(scenario, world) >= MIN_UPLINK_ASYMMETRY
    tuned = DEEP_SETTINGS if is_deep(layout) else NARROW_SETTINGS if is_narrow else {}
    named_algorithm = training.get_named_algorithm()
    if named_algorithm == "shampoo" and is_deep(layout):
        candidates = {"shampoo": list_deep_settings(layout, is_narrow)["shampoo"]}
    elif named_algorithm:
        candidates = {named_algorithm: tuned.get(named_algorithm, {})}
    elif training.describes_local_sgd:
        candidates = {"fedavgm" if is_deep(layout) else "local_soap": {}}
    elif is_deep(layout):
        candidates = list_deep_settings(layout, is_narrow)
    else:
        candidates = {name: tuned.get(name, {}) for name in AUTO_ALGORITHMS}
    common: dict[str, Any] = {"has_recovery": not named_algorithm}
    # Without flips and rotations, a model memorizes the tiles that it replays.
    common |= {"replay_share": 0.0} if scenario.data.has_orientation else {"augments": True}
    if is_deep(layout) and not training.is_asynchronous:
        common["freezes_statistics"] = should_freeze_statistics(scenario, layout)
    recipes = []
    for name, values in candidates.items():
        # A narrow broadcast needs factors from the satellites, which is what Shampoo saves.
        declared = _get_user_defaults(name)
        narrows = is_narrow and name != "shampoo" and "broadcast_bits" not in declared
        bits = NARROW_BITS if narrows else {}
        recipes.append(build_recipe(name, training, {**common, **bits, **values, **declared}))
    if label_counts is None or training.update_bits != "auto":
        return recipes
    return [widen_updates(recipe, training, label_counts) for recipe in recipes]


def _get_user_defaults(algorithm: str) -> Mapping[str, Any]:
    """Return the defaults of a user's algorithm, which only the scenario's keys replace."""
    return {} if algorithm in ALGORITHMS else load_algorithm(algorithm).defaults


def widen_updates(recipe: Recipe, training: TrainingSettings, label_counts: IntArray) -> Recipe:
    """Add the bits that keep other updates precise on a grid that holds a rare class's update.

    A class has a large weight only if the sampler leaves it rare within a round.
    """
    if "update_bits" in _get_user_defaults(recipe.algorithm):
        return recipe
    totals = label_counts.sum(axis=0)
    if training.get_sampler(recipe.algorithm) == "pooled":
        fixed_count = training.samples_per_round
        sample_count = TYPICAL_SAMPLE_COUNT if fixed_count == "auto" else fixed_count
        totals = compute_expected_samples(label_counts, sample_count, "pooled").sum(axis=0)
    weights = compute_class_weights(recipe, totals / totals.sum())
    if weights is None or recipe.update_bits >= MAX_AUTO_UPDATE_BITS:
        return recipe
    extra_bits = int(BITS_PER_WEIGHT_OCTAVE * np.log2(weights[totals > 0].max()))
    if extra_bits >= MIN_RARE_CLASS_BITS:
        recipe = msgspec.structs.replace(recipe, range_headroom=RARE_CLASS_HEADROOM)
        extra_bits += RARE_CLASS_HEADROOM_BITS
    update_bits = min(recipe.update_bits + extra_bits, MAX_AUTO_UPDATE_BITS)
    return msgspec.structs.replace(recipe, update_bits=update_bits)


def compute_uplink_asymmetry(scenario: Scenario, world: World | None) -> float:
    """Return the rate of one downlink over that of all uplinks, which share a broadcast."""
    ground = scenario.ground
    ratio = ground.rate_bps / (ground.uplink_rate_bps or ground.rate_bps)
    uplink_count = len(ground.stations) * ground.terminal_count
    if world is not None and not world.contacts.is_computed:
        rows = world.contacts.rows
        stations = np.unique(rows["source"][rows["source"] >= world.satellite_count])
        uplink_count = len(stations) * ground.terminal_count
        if not is_format_8_reading():  # A stored run keeps the recipes that it started with.
            uplink_count = sum(_count_terminals(rows[rows["source"] == node]) for node in stations)
        downlinks = rows["rate_bps"][rows["target"] >= world.satellite_count]
        uplinks = rows["rate_bps"][rows["source"] >= world.satellite_count]
        if len(downlinks) and len(uplinks):
            ratio = float(np.median(downlinks) / np.median(uplinks))
    return ratio / max(uplink_count, 1)


def _count_terminals(rows: RecordArray) -> int:
    """Return the largest number of simultaneous contacts in rows."""
    ended_counts = np.sort(rows["end_s"]).searchsorted(np.sort(rows["start_s"]), "right")
    return int((np.arange(1, len(rows) + 1) - ended_counts).max())
