import numpy as np
import pytest

from orbital_rebalancer.prediction.defaults import compute_default_constants
from orbital_rebalancer.prediction.fitting import (
    Observations,
    Regression,
    TrialRecord,
    fit_coefficients,
)
from orbital_rebalancer.prediction.formula import compute_rounds, summarize_samples
from orbital_rebalancer.prediction.trials import count_rounds_to_target, raise_to_floor
from orbital_rebalancer.scenario.schema import TrainingSettings

CONSTANTS = compute_default_constants(TrainingSettings(), is_synthetic=False)
SAMPLES = np.full((20, 10), 6.4)


def predict_rounds(samples, **offsets):
    constants = {name: value + offsets.get(name, 0) for name, value in CONSTANTS.items()}
    return float(compute_rounds(summarize_samples(samples, 32, constants), constants))


def build_record(round_count, has_reached=True):
    accuracies = [0.0] * (round_count - 3) + [float(has_reached)] * 3
    return TrialRecord(SAMPLES[None], [0] * round_count, accuracies, 32, [0.8])


def fit_rounds(records):
    regressions = {
        name: Regression(
            np.ones((len(records), 1)),
            np.array([value]),
            np.array([3 if name == "level" else 1e-6]),
        )
        for name, value in CONSTANTS.items()
    }
    level = fit_coefficients(Observations(records), regressions)["level"][0]
    return predict_rounds(SAMPLES, level=level - CONSTANTS["level"])


def test_the_fit_recovers_the_rounds_despite_an_outlier():
    assert fit_rounds([build_record(250)] * 9 + [build_record(20)]) == pytest.approx(250, rel=0.03)


def test_a_censored_trial_is_a_lower_bound():
    reached = [build_record(300)] * 4
    assert fit_rounds(reached + [build_record(50, False)] * 4) == pytest.approx(300, rel=0.02)
    assert fit_rounds(reached + [build_record(450, False)] * 4) > 330


def test_the_residual_sums_the_progress_of_every_phase_until_the_target():
    phases = np.stack([SAMPLES, 8 * SAMPLES])
    accuracies = [0.0] * 27 + [0.8] * 13
    observations = Observations(
        [TrialRecord(phases, [0] * 10 + [1] * 30, accuracies, 32, [0.8, 0.9])]
    )
    constants = {name: np.full(2, value) for name, value in CONSTANTS.items()}
    expected = 10 / predict_rounds(phases[0]) + np.array([20, 30]) / predict_rounds(phases[1])
    np.testing.assert_allclose(np.exp(observations.compute_residuals(constants)), expected)
    assert observations.is_censored.tolist() == [False, True]


def test_the_target_needs_three_consecutive_versions():
    assert count_rounds_to_target([0.9, 0.9, 0.7, 0.8, 0.8, 0.8, 0.9], 0.8) == 6
    assert count_rounds_to_target([0.9, 0.9, 0.7, 0.9], 0.8) is None


def test_a_floor_is_limited_by_the_surplus_of_its_class():
    held = np.array([[100, 14], [0, 0], [0, 0]])
    assert raise_to_floor(held, 10).tolist() == [[80, 10], [10, 2], [10, 2]]
