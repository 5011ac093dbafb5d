"""The cost of a round's shape, and the recency of classes."""

from types import SimpleNamespace

import numpy as np

from orbital_rebalancer.planning.scheduling.recency import find_required_classes, record_classes
from orbital_rebalancer.planning.scheduling.round_shape import RoundShape


def compute_cost(duration_s, sample_count, predicted_rounds):
    candidate = SimpleNamespace(sample_totals=np.array([sample_count]))
    return RoundShape(duration_s, candidate, predicted_rounds).cost


def test_fewer_rounds_are_worth_a_little_time():
    assert compute_cost(20.4, 200, 50) < compute_cost(10, 100, 100) < compute_cost(22, 200, 50)


def test_round_of_a_few_samples_loses_although_it_is_predicted_faster():
    assert compute_cost(15, 60, 300) < compute_cost(1, 4, 1000)


def test_class_starves_only_after_several_rounds_and_only_if_the_target_needs_it():
    predictor = SimpleNamespace(predict_rounds=lambda sample_counts: 4.0)
    snapshot = SimpleNamespace(held_counts=np.ones((1, 4), int))
    recency, required = (1.0,) * 4, []
    for _ in range(10):
        recency = record_classes(recency, np.array([[9, 9, 9, 0]]), predictor)
        required.append(find_required_classes(recency, snapshot, 0.8, has_stock=True))
    assert (required[2], required[-1]) == ((), (3,))
    assert find_required_classes(recency, snapshot, 0.6, has_stock=True) == ()
    assert find_required_classes(recency, snapshot, 0.8, has_stock=False) == ()
