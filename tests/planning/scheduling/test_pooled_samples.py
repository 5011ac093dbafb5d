"""The planner pools the class quotas only for algorithms that send one gradient."""

import numpy as np
import pytest
from support.scheduling_worlds import build_scenario, build_world, run_epochs

KFAC = {"training.algorithm": "kfac", "training.min_participation": "auto"}
ONE_STATION = KFAC | {
    "constellation.planes": 24,
    "constellation.satellites_per_plane": 25,
    "constellation.altitude_km": 550,
    "links.terminal_count": 2,
    "links.max_range_km": 1300,
    "ground.stations": [[46.0, -119.0]],
    "training.target_accuracy": 0.85,
    "planner.policy": "none",
}


def compute_common_class_share(overrides):
    """Return the sample share of class 0, which every satellite holds besides one other class."""
    scenario = build_scenario(ONE_STATION | overrides)
    label_counts = np.zeros((600, 10), np.int64)
    label_counts[:, 0] = 18_000
    label_counts[np.arange(600), 1 + np.arange(600) % 9] = 2000
    schedules, _ = run_epochs(scenario, build_world(scenario), label_counts, 2)
    class_totals = sum(schedule.sample_counts.sum(0) for schedule in schedules)
    return class_totals[0] / class_totals.sum()


def test_one_gradient_rounds_balance_the_pooled_samples():
    assert compute_common_class_share({}) < 0.25


@pytest.mark.parametrize(
    ("overrides", "expected_share"),
    [({"training.algorithm": "local_soap"}, 0.5), ({"training.sampler": "uniform"}, 0.9)],
)
def test_local_steps_and_the_uniform_sampler_are_not_pooled(overrides, expected_share):
    assert compute_common_class_share(overrides) == pytest.approx(expected_share, abs=0.05)
