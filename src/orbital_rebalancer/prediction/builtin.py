"""The built-in predictor: the formula with the default or calibrated constants."""

import msgspec
import numpy as np

from orbital_rebalancer.base.arrays import FloatArray
from orbital_rebalancer.prediction import formula
from orbital_rebalancer.prediction.calibration import JobProfile
from orbital_rebalancer.prediction.coverage import Holdings, RegionMap, build_region_map
from orbital_rebalancer.prediction.defaults import (
    GENERIC_ERROR_MODEL,
    ErrorModel,
    compute_default_constants,
    compute_default_error_model,
    get_step_sample_count,
)
from orbital_rebalancer.records.recipe import Recipe
from orbital_rebalancer.scenario.schema import Scenario
from orbital_rebalancer.training.algorithms.registry import sends_one_gradient

MIN_LOCAL_STEP_HALF_WIDTH = 0.7


class BuiltinPredictor(msgspec.Struct, frozen=True):
    """Rounds to target from a round's effective samples, classes, tiles and local steps."""

    constants: dict[str, float]
    step_sample_count: float
    error_model: ErrorModel
    held_counts: FloatArray | None = None
    """The tiles that the samples are drawn from. If None, no tile is sampled twice."""
    overrun: float = 1.0
    progress: float | None = None
    """If given, a round is rated by what it adds at that progress, not over a whole job."""
    has_recall_target: bool = False
    """The scarcest class then counts, not only the mean."""
    region_map: RegionMap | None = None
    """None if the images of all regions are alike."""
    holdings: Holdings | None = None
    """The origins of held_counts. If None, the samples cover all regions."""

    def predict_rounds(self, sample_counts: FloatArray) -> float:
        """Return the rounds to target if every round sampled sample_counts[N, C]."""
        summary = self.summarize(sample_counts)
        if self.progress is not None and self.progress < 1:
            return formula.compute_marginal_rounds(summary, self.constants, self.progress)
        return float(formula.compute_rounds(summary, self.constants, self.overrun))

    def summarize(self, sample_counts: FloatArray) -> formula.Summary:
        """Return the statistics of a round that the formula reads."""
        counts, held_counts = np.asarray(sample_counts, np.float64), self.held_counts
        errors, noise = self.holdings.measure_errors(counts) if self.holdings else (0.0, 0.0)
        if len(rows := np.flatnonzero(np.einsum("nc->n", counts))) < len(counts):
            counts = counts.take(rows, 0)
            held_counts = None if held_counts is None else held_counts.take(rows, 0)
        return formula.summarize_round(
            counts, held_counts, self.step_sample_count, self.has_recall_target, errors
        )._replace(region_noise=noise)


def build_builtin_predictor(
    scenario: Scenario, profile: JobProfile, recipe: Recipe
) -> BuiltinPredictor:
    """Use the defaults for the recipe and the scenario, corrected by the profile's calibration."""
    calibration, layout = profile.calibration, profile.layout
    constants = {
        name: value + (calibration.get_offset(recipe, name) if calibration else 0)
        for name, value in compute_default_constants(scenario, recipe, layout).items()
    }
    error_model = GENERIC_ERROR_MODEL
    if calibration:
        error_model = calibration.error_model
    elif profile.has_fitted_images:
        error_model = compute_default_error_model(scenario, layout.class_count)
    if not calibration and not sends_one_gradient(recipe.algorithm):
        half_width = max(error_model.log_half_width, MIN_LOCAL_STEP_HALF_WIDTH)
        error_model = ErrorModel(half_width, error_model.curve_slope)
    return BuiltinPredictor(
        constants,
        get_step_sample_count(recipe),
        error_model,
        has_recall_target=scenario.training.has_recall_target,
        region_map=build_region_map(profile.regions, layout.class_count)
        if profile.regions
        else None,
    )
