import numpy as np
import pytest
from support.scheduling_worlds import build_scenario, build_sgd_predictor

from orbital_rebalancer.prediction.fitting import Effect, Observation, fit_effects
from orbital_rebalancer.prediction.placements import raise_to_floor
from orbital_rebalancer.prediction.trials import count_rounds_to_target, extrapolate_curve

PREDICTOR = build_sgd_predictor(build_scenario())


def observe_rounds(sample_count, scale, is_censored=False):
    samples = np.full((30, 10), sample_count / 10)
    round_count = 3 + scale * (PREDICTOR.predict_rounds(samples) - 3)
    return Observation(PREDICTOR.summarize(samples), PREDICTOR.constants, round_count, is_censored)


def fit_scale(observations):
    effect = Effect("level", np.ones(len(observations)), 2.0)
    return float(np.exp(fit_effects(observations, [effect])[0][0]))


@pytest.mark.parametrize("scale", [0.2, 1, 8])
def test_the_fit_recovers_a_scale_despite_an_outlier(scale):
    observations = [observe_rounds(count, scale) for count in (64, 128, 256, 512, 1024)]
    assert fit_scale([*observations, observe_rounds(64, 10 * scale)]) == pytest.approx(
        scale, rel=0.05
    )


def test_a_censored_trial_is_only_a_lower_bound():
    assert fit_scale([observe_rounds(128, 0.2, True)]) == pytest.approx(1, rel=0.01)
    assert fit_scale([observe_rounds(128, 3, True)]) > 3


def test_the_target_needs_three_consecutive_versions():
    assert count_rounds_to_target([0.8, 0.8, 0.7, 0.8, 0.9, 0.8, 0.1], 0.8) == 6
    assert count_rounds_to_target([0.9, 0.9], 0.8) is None


def test_a_curve_is_extrapolated_to_a_target_below_its_limit_only():
    accuracies = (0.85 - 0.7 * np.arange(1, 201) ** -0.6).tolist()
    limit, round_count = extrapolate_curve(accuracies[:30], 0.8)
    assert limit == pytest.approx(0.85)
    assert round_count == pytest.approx(count_rounds_to_target(accuracies, 0.8), abs=1)
    assert extrapolate_curve(accuracies[:30], 0.9)[1] == np.inf


def test_a_floor_is_limited_by_the_surplus_of_its_class():
    held = np.array([[100, 14], [0, 0], [0, 0]])
    assert raise_to_floor(held, 10).tolist() == [[80, 10], [10, 2], [10, 2]]
