"""An accuracy that equals the target meets it, whatever the order of the classes."""

import numpy as np
import pytest

from orbital_rebalancer.records.log import Finish
from orbital_rebalancer.simulation.driver import InProcessCluster
from orbital_rebalancer.simulation.jobs import build_custom_job
from orbital_rebalancer.training import trainer


@pytest.mark.parametrize(
    ("class_count", "image_count"), [(3, 10), (10, 20), (7, 270), (2, 999_983)]
)
def test_accuracy_is_the_nearest_float_to_the_exact_mean(class_count, image_count):
    for counts in np.random.default_rng(0).integers(0, image_count + 1, (200, class_count)):
        expected = counts.sum() / (class_count * image_count)
        assert trainer.compute_balanced_accuracy(counts / image_count) == expected


@pytest.mark.simulated
@pytest.mark.parametrize(("recalls", "target"), [((0.8, 0.7, 0.9), 0.8), ((1, 1, 0.5), 5 / 6)])
def test_job_finishes_at_an_accuracy_that_equals_the_target(recalls, target):
    job = build_custom_job({"planner.policy": "none", "training.target_accuracy": target})
    cluster = InProcessCluster(job, evaluate=lambda parameters: np.array(recalls))
    cluster.run_until_epoch(6)
    assert isinstance(cluster.read_records()[-1], Finish)
    assert cluster.leader.committed.accuracies == (target,) * 3
