"""The formula's constants for a recipe, a model and a target, without calibration.

Each constant is linear in a few covariates. defaults.json holds the coefficients that all
algorithms share, and what each one adds to them. benchmarks/predictor/fit.py writes it.
"""

import math
from collections.abc import Mapping
from functools import cache
from pathlib import Path
from typing import Annotated, NamedTuple

import msgspec
import numpy as np

from orbital_rebalancer.prediction.formula import MIN_GAP, WORST_ERROR_RATIO
from orbital_rebalancer.records.recipe import Recipe
from orbital_rebalancer.scenario.schema import Scenario, TrainingSettings
from orbital_rebalancer.training.algorithms.registry import sends_one_gradient
from orbital_rebalancer.training.deep_recipes import is_deep
from orbital_rebalancer.training.models.layout import ParameterLayout
from orbital_rebalancer.training.models.stages import CROP_STAGES, list_stages

COEFFICIENTS_PATH = Path(__file__).with_name("defaults.json")


class ErrorModel(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """How far off a prediction may be, and how the accuracy approaches the target."""

    log_half_width: Annotated[float, msgspec.Meta(ge=0.01, le=5)]
    """The 90% interval before round 1 is the prediction times exp(+-log_half_width)."""
    curve_slope: Annotated[float, msgspec.Meta(ge=1, le=100)]
    """Near the target, the log of the rounds grows by this much per unit of accuracy."""


class Profile(NamedTuple):
    """A model on a kind of data."""

    ceiling: float
    """An accuracy that no run has reached. The formula's ceiling is fitted, and a little higher."""
    error_model: ErrorModel


PROFILES = {
    # (is synthetic, model). Profiles that are not synthetic were measured on EuroSAT RGB.
    (False, "patch_cnn"): Profile(0.93, ErrorModel(0.42, 15.5)),
    (False, "mlp"): Profile(0.78, ErrorModel(0.65, 17.5)),
    (False, "conv_net"): Profile(0.95, ErrorModel(0.5, 15.5)),
    (True, "patch_cnn"): Profile(0.96, ErrorModel(0.45, 11.5)),
    (True, "mlp"): Profile(0.94, ErrorModel(0.60, 12.5)),
}
GENERIC_ERROR_MODEL = ErrorModel(1.1, 15.5)
"""For other models, data and predictors. The factor of 3 either way is an assumption."""
GENERIC_PROFILE = Profile(0.95, GENERIC_ERROR_MODEL)

SHARED_TABLE = "shared"
SGD_TABLE = "fedavgm"
"""The table of local SGD with server momentum. It also serves algorithms without their own."""
REFERENCE_BATCH_SIZE = 32
MIN_WIDE_BITS = 6

# The measured ranges of SGD_TABLE. A setting outside gets the constants of the nearer end.
LEARNING_RATE_RANGE = (0.06, 0.5)
MOMENTUM_RANGE = (0.0, 0.95)
BATCH_SIZE_RANGE = (16, 128)

GAP_RANGE = (MIN_GAP, 0.3)
"""The measured range of the ceiling minus the target."""
CLASS_COUNT_RANGE = (10, 62)
MEASURED_CLASS_COUNT = 10
MEASURED_TILE_SIZE = 16


def get_profile(scenario: Scenario) -> Profile:
    """Return the profile of the scenario's model and kind of data."""
    key = scenario.data.source == "synthetic", scenario.training.model.removesuffix("_bn")
    return PROFILES.get(key, GENERIC_PROFILE)


def get_table_name(recipe: Recipe) -> str:
    """Return the key of the recipe's coefficients."""
    return recipe.algorithm if recipe.algorithm in load_coefficients() else SGD_TABLE


def get_step_sample_count(recipe: Recipe) -> float:
    """Return the samples that the formula counts as one local step."""
    if sends_one_gradient(recipe.algorithm):
        return math.inf
    return recipe.batch_size if get_table_name(recipe) == SGD_TABLE else REFERENCE_BATCH_SIZE


def get_min_sample_count(recipe: Recipe) -> int:
    """Return the fewest samples of a satellite for which the recipe's constants hold."""
    if sends_one_gradient(recipe.algorithm):
        return 1
    return max(recipe.batch_size, int(get_step_sample_count(recipe)))


def get_effective_target(training: TrainingSettings) -> float:
    """Return the accuracy at which both target_accuracy and target_class_recall are expected."""
    recall = training.target_class_recall
    return max(training.planned_accuracy, 1 - (1 - recall) / WORST_ERROR_RATIO if recall else 0)


def compute_covariates(
    scenario: Scenario, recipe: Recipe, layout: ParameterLayout
) -> dict[str, float]:
    """Return the covariates. All are 0 for the whole patch_cnn on real images of 10 classes."""
    return {
        "momentum": math.log(0.3 / (1 - np.clip(recipe.server_momentum, *MOMENTUM_RANGE))),
        "rate": math.log(np.clip(recipe.learning_rate, *LEARNING_RATE_RANGE) / 0.25),
        "batch": math.log(np.clip(recipe.batch_size, *BATCH_SIZE_RANGE) / REFERENCE_BATCH_SIZE),
        "classes": math.log(np.clip(layout.class_count, *CLASS_COUNT_RANGE) / MEASURED_CLASS_COUNT),
        "tied": float(len(list_stages(scenario, layout)) > 1),
        "cropped": float(recipe.stage in CROP_STAGES),
        "unadjusted": float(not recipe.logit_adjustment),
        "mlp": float(scenario.training.model == "mlp"),
        "deep": float(is_deep(layout)),
        "batch_norm": float(layout.has_batch_statistics and not recipe.freezes_statistics),
        "pretrained": float(layout.is_pretrained),
        "narrow": float(recipe.broadcast_bits < MIN_WIDE_BITS),
        "synthetic": float(scenario.data.source == "synthetic"),
    }


def evaluate_term(term: str, covariates: Mapping[str, float]) -> float:
    """Evaluate "1" or a product of covariates, such as "rate*momentum"."""
    return 1.0 if term == "1" else math.prod(covariates[name] for name in term.split("*"))


def compute_default_constants(
    scenario: Scenario, recipe: Recipe, layout: ParameterLayout
) -> dict[str, float]:
    """Return the value of every constant of the formula."""
    covariates = compute_covariates(scenario, recipe, layout)
    constants = {"target": get_effective_target(scenario.training)}
    for table_name in SHARED_TABLE, get_table_name(recipe):
        for name, terms in load_coefficients()[table_name].items():
            total = sum(value * evaluate_term(term, covariates) for term, value in terms.items())
            constants[name] = constants.get(name, 0.0) + total
    return constants


def list_unmeasured_inputs(scenario: Scenario, class_count: int) -> list[str]:
    """Name what sets the model and the tiles apart from those that the constants come from."""
    training, data = scenario.training, scenario.data
    differences = {
        f"training.model = {training.model!r}": get_profile(scenario) is GENERIC_PROFILE,
        "training.initial_model": training.initial_model is not None,
        f"{class_count} classes": class_count != MEASURED_CLASS_COUNT,
        f"data.tile_size = {data.tile_size}": data.tile_size != MEASURED_TILE_SIZE,
        "data.bands": data.bands is not None,
    }
    return [name for name, is_different in differences.items() if is_different]


def list_unmeasured_settings(scenario: Scenario) -> list[str]:
    """Name the other settings that are outside the measured ranges."""
    training, ceiling = scenario.training, get_profile(scenario).ceiling
    ranges = {
        "target_accuracy": (ceiling - GAP_RANGE[1], ceiling - GAP_RANGE[0]),
        "learning_rate": LEARNING_RATE_RANGE,
        "server_momentum": MOMENTUM_RANGE,
        "batch_size": BATCH_SIZE_RANGE,
    }
    names = [
        f"training.{key} = {value:g}"
        for key, (low, high) in ranges.items()
        if (value := getattr(training, key)) is not None and not low <= value <= high
    ]
    if training.algorithm not in ("auto", "fedavg", *load_coefficients()):
        names.append(f"training.algorithm = {training.algorithm!r}")
    return names


def compute_default_error_model(scenario: Scenario, class_count: int) -> ErrorModel:
    """Return the measured error model, or the generic one if the job is outside the fit."""
    if list_unmeasured_inputs(scenario, class_count) or list_unmeasured_settings(scenario):
        return GENERIC_ERROR_MODEL
    return get_profile(scenario).error_model


@cache
def load_coefficients() -> dict[str, dict[str, dict[str, float]]]:
    """Return the coefficients by algorithm, constant and term. Callers must not modify them."""
    return msgspec.json.decode(
        COEFFICIENTS_PATH.read_bytes(), type=dict[str, dict[str, dict[str, float]]]
    )
