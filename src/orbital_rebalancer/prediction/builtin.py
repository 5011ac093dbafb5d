"""The built-in predictor: the formula with the default or calibrated constants."""

from pathlib import Path

import msgspec
import numpy as np

from orbital_rebalancer.base.arrays import FloatArray
from orbital_rebalancer.prediction import formula
from orbital_rebalancer.prediction.calibration import read_calibration
from orbital_rebalancer.prediction.defaults import (
    ErrorModel,
    compute_default_constants,
    compute_default_error_model,
)
from orbital_rebalancer.scenario.schema import Scenario


class BuiltinPredictor(msgspec.Struct, frozen=True):
    """Rounds to target from the local steps, the coverage of class pairs and the participants."""

    constants: formula.Constants
    batch_size: int
    error_model: ErrorModel

    def predict_rounds(self, sample_counts: FloatArray) -> float:
        """Return the rounds to target if every round sampled sample_counts[N, C]."""
        counts = np.asarray(sample_counts, np.float64)
        summary = formula.summarize_samples(counts, self.batch_size, self.constants)
        return float(formula.compute_rounds(summary, self.constants))


def build_builtin_predictor(scenario: Scenario, class_count: int) -> BuiltinPredictor:
    """Use the defaults for the scenario's settings, corrected by planner.calibration if set."""
    constants = compute_default_constants(scenario.training, scenario.data.source == "synthetic")
    error_model = compute_default_error_model(scenario, class_count)
    if scenario.planner.calibration is not None:
        calibration = read_calibration(Path(scenario.planner.calibration), scenario, class_count)
        error_model = calibration.error_model
        for name, offset in calibration.offsets.items():
            constants[name] += offset
    arrays = {name: np.asarray(value) for name, value in constants.items()}
    return BuiltinPredictor(arrays, scenario.training.batch_size, error_model)
