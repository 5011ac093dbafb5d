"""The built-in predictor: the formula with the default or calibrated constants."""

import msgspec
import numpy as np

from orbital_rebalancer.base.arrays import BoolArray, FloatArray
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
        return RoundContributions(self, sample_counts).summarize_subset(None)


class RoundContributions:
    """Evaluates each row of sample_counts[N, C] once, for any number of participant sets."""

    def __init__(self, predictor: BuiltinPredictor, sample_counts: FloatArray) -> None:
        counts, constants = np.asarray(sample_counts, np.float64), predictor.constants
        self._predictor, self._satellites = predictor, np.flatnonzero(np.einsum("nc->n", counts))
        self._counts = counts.take(self._satellites, 0)
        self._contributions = formula.compute_contributions(
            self._counts,
            np.array([predictor.step_sample_count]),
            {name: np.atleast_1d(constants[name]) for name in formula.SUMMARY_CONSTANT_NAMES},
        )

    def predict_rounds(self, is_chosen: BoolArray) -> float:
        """Return the rounds to target if only the satellites with is_chosen[N] took part."""
        summary = self.summarize_subset(is_chosen)
        return float(formula.compute_rounds(summary, self._predictor.constants))

    def summarize_subset(self, is_chosen: BoolArray | None) -> formula.Summary:
        """Return the statistics of the satellites with is_chosen[N], or of all if it is None."""
        satellites, counts, contributions = self._satellites, self._counts, self._contributions
        if is_chosen is not None and len(rows := is_chosen[satellites].nonzero()[0]) < len(counts):
            satellites, counts = satellites[rows], counts.take(rows, 0)
            contributions = formula.Contributions(*(part.take(rows, 0) for part in contributions))
        summary = formula.summarize_contributions(contributions, self._predictor.constants)
        if (held_counts := self._predictor.held_counts) is None:
            return summary
        return summary._replace(
            reuse=formula.compute_reuse(counts, held_counts.take(satellites, 0))
        )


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
