"""Jobs whose trainers leave ground reach before the target is reached."""

import numpy as np
import pytest
from planning.scheduling_worlds import build_scenario, build_walker_case, build_world, run_epochs

from orbital_rebalancer.planning.planner_state import decode_state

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
    [
        ({"training.algorithm": "local_soap", "training.sampler": "quota"}, 0.5),
        ({"training.sampler": "uniform"}, 0.9),
    ],
)
def test_named_samplers_are_not_pooled(overrides, expected_share):
    assert compute_common_class_share(overrides) == pytest.approx(expected_share, abs=0.05)


def test_a_connected_fleet_has_no_transient_trainers():
    _, snapshots = run_epochs(*build_walker_case(KFAC), 2)
    assert decode_state(snapshots[-1]).has_transient_trainers is not True
