"""The built-in predictor: the formula with the default or calibrated constants."""

import msgspec
import numpy as np

from orbital_rebalancer.base.arrays import FloatArray
from orbital_rebalancer.prediction import formula
from orbital_rebalancer.prediction.calibration import Calibration
from orbital_rebalancer.prediction.defaults import (
    ErrorModel,
    compute_default_constants,
    compute_default_error_model,
    get_step_sample_count,
)
from orbital_rebalancer.records.recipe import Recipe
from orbital_rebalancer.scenario.schema import Scenario
from orbital_rebalancer.training.layout import ParameterLayout


class BuiltinPredictor(msgspec.Struct, frozen=True):
    """Rounds to target from the local steps, the coverage of class pairs and the participants."""

    constants: formula.Constants
    step_sample_count: float
    error_model: ErrorModel
    held_counts: FloatArray | None = None
    """The tiles that the samples are drawn from. If None, no tile is sampled twice."""

    def predict_rounds(self, sample_counts: FloatArray) -> float:
        """Return the rounds to target if every round sampled sample_counts[N, C]."""
        return float(formula.compute_rounds(self.summarize(sample_counts), self.constants))

    def summarize(self, sample_counts: FloatArray) -> formula.Summary:
        """Return the statistics of a round that the formula reads."""
        counts = np.asarray(sample_counts, np.float64)
        rows = np.flatnonzero(np.einsum("nc->n", counts))
        summary = formula.summarize_samples(counts[rows], self.step_sample_count, self.constants)
        if self.held_counts is not None:
            reuse = formula.compute_reuse(counts[rows], self.held_counts[rows])
            summary = summary._replace(reuse=reuse)
        return summary


def build_builtin_predictor(
    scenario: Scenario,
    class_count: int,
    recipe: Recipe,
    layout: ParameterLayout,
    calibration: Calibration | None,
) -> BuiltinPredictor:
    """Use the defaults for the recipe and the scenario, corrected by calibration."""
    constants = {
        name: np.asarray(value + (calibration.get_offset(recipe, name) if calibration else 0))
        for name, value in compute_default_constants(scenario, recipe, layout).items()
    }
    error_model = (
        calibration.error_model
        if calibration
        else compute_default_error_model(scenario, class_count)
    )
    return BuiltinPredictor(constants, get_step_sample_count(recipe), error_model)
