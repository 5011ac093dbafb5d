"""The choice of participants, under predictors with a known optimum."""

import numpy as np
from support.scheduling_worlds import build_shard_counts

from orbital_rebalancer.planning.scheduling.participants import choose_participants


class SaturatingPredictor:
    def predict_rounds(self, sample_counts):
        return 10 * max(2000 / sample_counts.sum(), 1)


def test_satellites_that_add_nothing_rest_and_all_take_turns():
    samples = build_shard_counts(300, tile_count=20).astype(float)
    masks = [
        choose_participants(SaturatingPredictor(), samples, np.random.default_rng(epoch))[0]
        for epoch in range(30)
    ]
    assert all(100 <= mask.sum() <= 125 for mask in masks)
    assert np.any(masks, axis=0).all()


def test_only_holder_of_a_class_takes_part_in_every_round():
    samples = np.array([[200.0, 0.0]] * 299 + [[199.0, 1.0]])
    for epoch in range(10):
        assert choose_participants(SaturatingPredictor(), samples, np.random.default_rng(epoch))[0][
            -1
        ]
