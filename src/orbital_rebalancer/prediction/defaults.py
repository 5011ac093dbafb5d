"""The formula's constants for a scenario's trainer settings, without calibration.

Each constant is a polynomial in a few covariates of the settings. benchmarks/predictor/fit.py
writes the coefficients to defaults.json.
"""

import math
from collections.abc import Mapping
from functools import cache
from pathlib import Path
from typing import Annotated, NamedTuple

import msgspec
import numpy as np

from orbital_rebalancer.scenario.schema import Scenario, TrainingSettings

COEFFICIENTS_PATH = Path(__file__).with_name("defaults.json")


class ErrorModel(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """How far off a prediction may be, and how the accuracy approaches the target."""

    log_half_width: Annotated[float, msgspec.Meta(ge=0.01, le=5)]
    """The 90% interval before round 1 is the prediction times exp(+-log_half_width)."""
    curve_slope: Annotated[float, msgspec.Meta(ge=1, le=100)]
    """Near the target, the log of the rounds grows by this much per unit of accuracy."""


class Profile(NamedTuple):
    """A model on a kind of data."""

    ceiling: float  # the accuracy that the validation curve approaches
    error_model: ErrorModel


PROFILES = {
    # (is synthetic, is mlp). Profiles that are not synthetic were measured on EuroSAT RGB.
    (False, False): Profile(0.88, ErrorModel(0.28, 15.5)),
    (False, True): Profile(0.77, ErrorModel(0.65, 17.5)),
    (True, False): Profile(0.94, ErrorModel(0.32, 11.5)),
    (True, True): Profile(0.93, ErrorModel(0.60, 12.5)),
}
GENERIC_ERROR_MODEL = ErrorModel(1.1, 15.5)
"""For other models, data and predictors. The factor of 3 either way is an assumption."""

# The measured ranges. A setting outside its range gets the constants of the nearer end.
LEARNING_RATE_RANGE = (0.06, 0.5)
MOMENTUM_RANGE = (0.0, 0.95)
BATCH_SIZE_RANGE = (16, 128)
GAP_RANGE = (0.05, 0.25)
"""Of the ceiling minus the target. Beyond it, rounds scale with gap ** -GAP_EXPONENT."""
GAP_EXPONENT = 1.3
MIN_GAP = 0.025
MEASURED_CLASS_COUNT = 10
MEASURED_TILE_SIZE = 16


def get_profile(training: TrainingSettings, is_synthetic: bool) -> Profile:
    """Return the profile of the built-in model; a custom model gets that of patch_cnn."""
    return PROFILES[is_synthetic, training.model == "mlp"]


def compute_covariates(training: TrainingSettings, is_synthetic: bool) -> dict[str, float]:
    """Return the covariates. All are 0 for the default settings on real images."""
    gap = get_profile(training, is_synthetic).ceiling - training.target_accuracy
    return {
        "momentum": math.log(0.3 / (1 - np.clip(training.server_momentum, *MOMENTUM_RANGE))),
        "rate": math.log(np.clip(training.learning_rate, *LEARNING_RATE_RANGE) / 0.25),
        "batch": math.log(np.clip(training.batch_size, *BATCH_SIZE_RANGE) / 32),
        "target": math.log(0.08 / np.clip(gap, *GAP_RANGE)),
        "unadjusted": float(not training.logit_adjustment),
        "mlp": float(training.model == "mlp"),
        "synthetic": float(is_synthetic),
    }


def evaluate_term(term: str, covariates: Mapping[str, float]) -> float:
    """Evaluate "1" or a product of covariates, such as "rate*momentum"."""
    return 1.0 if term == "1" else math.prod(covariates[name] for name in term.split("*"))


def compute_default_constants(training: TrainingSettings, is_synthetic: bool) -> dict[str, float]:
    """Return the value of every constant of the formula."""
    covariates = compute_covariates(training, is_synthetic)
    constants = {
        name: sum(value * evaluate_term(term, covariates) for term, value in terms.items())
        for name, terms in load_coefficients().items()
    }
    gap = max(get_profile(training, is_synthetic).ceiling - training.target_accuracy, MIN_GAP)
    log_scale = GAP_EXPONENT * math.log(np.clip(gap, *GAP_RANGE) / gap)
    constants["level"] += log_scale
    constants["floor"] += log_scale
    return constants


def compute_default_error_model(scenario: Scenario, class_count: int) -> ErrorModel:
    """Return the measured error model, or the generic one if the job differs from the study's."""
    training, data = scenario.training, scenario.data
    profile = get_profile(training, data.source == "synthetic")
    target_gap = profile.ceiling - training.target_accuracy
    is_measured = (
        training.model in ("patch_cnn", "mlp")
        and (class_count, data.tile_size) == (MEASURED_CLASS_COUNT, MEASURED_TILE_SIZE)
        and data.bands is None
        and MIN_GAP <= target_gap <= GAP_RANGE[1]
        and LEARNING_RATE_RANGE[0] <= training.learning_rate <= LEARNING_RATE_RANGE[1]
        and training.server_momentum <= MOMENTUM_RANGE[1]
        and BATCH_SIZE_RANGE[0] <= training.batch_size <= BATCH_SIZE_RANGE[1]
        and training.target_class_recall is None
    )
    return profile.error_model if is_measured else GENERIC_ERROR_MODEL


@cache
def load_coefficients() -> dict[str, dict[str, float]]:
    """Return the coefficient of each term of each constant. Callers must not modify it."""
    return msgspec.json.decode(COEFFICIENTS_PATH.read_bytes(), type=dict[str, dict[str, float]])
