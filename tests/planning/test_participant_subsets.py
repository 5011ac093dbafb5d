import numpy as np
import pytest
from planning.scheduling_worlds import build_sgd_predictor

from orbital_rebalancer.prediction.predictor import bind_held_counts, bind_samples
from orbital_rebalancer.scenario.schema import Scenario


@pytest.mark.parametrize("chosen_share", [0.05, 0.5, 1])
def test_subset_predicts_the_same_rounds_as_zeroed_rows(chosen_share):
    rng = np.random.default_rng(0)
    held_counts = rng.integers(0, 50, (200, 10)) * (rng.random((200, 1)) < 0.8)
    sample_counts = held_counts * rng.random((200, 1))
    is_chosen = rng.random(200) < chosen_share
    predictor = bind_held_counts(build_sgd_predictor(Scenario(), 10), held_counts)
    expected_rounds = predictor.predict_rounds(sample_counts * is_chosen[:, None])
    assert bind_samples(predictor, sample_counts)(is_chosen) == pytest.approx(
        expected_rounds, rel=1e-12
    )
