"""A satellite frees a large update after its report, and recomputes it for an amendment."""

import itertools
from dataclasses import replace

import pytest

from orbital_rebalancer.protocol.satellite import local_round
from orbital_rebalancer.records.history import Trained
from orbital_rebalancer.scenario.faults import Fault
from orbital_rebalancer.simulation.driver import InProcessCluster
from orbital_rebalancer.simulation.jobs import build_custom_job
from orbital_rebalancer.training.algorithms.gradient import OneGradient

pytestmark = pytest.mark.simulated

OVERRIDES = {
    "constellation.satellites_per_plane": 3,
    "planner.policy": "none",
    "training.algorithm": "shampoo",
    "training.min_participation": 0.8,
}


def run_epochs(epoch_count, *faults):
    cluster = InProcessCluster(replace(build_custom_job(OVERRIDES), faults=list(faults)))
    cluster.run_until_epoch(epoch_count)
    assert cluster.check_history().violations == []
    return cluster


@pytest.fixture
def second_epoch(monkeypatch):
    """Return a fault that forces an amendment of epoch 2, and that epoch's fault-free commit."""
    plan, commit = run_epochs(2).read_records()[-2:]
    monkeypatch.setattr(local_round, "MIN_RELEASED_PARAMETER_COUNT", 0)
    return Fault(plan.schedule.deadline_s - 1e-3, "crash", (), True, 7), commit


def test_amendment_collects_the_same_updates(second_epoch):
    fault, expected = second_epoch
    cluster = run_epochs(2, fault)
    commit = cluster.read_records()[-1]
    assert commit.time_s > expected.time_s
    assert commit.model.files.model == expected.model.files.model
    trainers = [
        event.satellite for event in cluster.events if type(event) is Trained and event.epoch == 2
    ]
    assert len(trainers) == len(commit.model.contributions)
    for satellite in trainers:
        assert cluster.satellites[satellite].machine._result.contribution.update is None


def test_update_that_cannot_be_repeated_is_left_out(second_epoch, monkeypatch):
    train, call_indices = OneGradient.train, itertools.count(100)
    monkeypatch.setattr(
        OneGradient, "train", lambda self, task: train(self, task) * (100 / next(call_indices))
    )
    assert run_epochs(2, second_epoch[0]).read_records()[-1].model is None
