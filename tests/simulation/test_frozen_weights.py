"""Frozen weights travel only in rounds that have a trainer without them."""

import sys
from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from orbital_rebalancer.records.log import Plan
from orbital_rebalancer.simulation.driver import InProcessCluster
from orbital_rebalancer.simulation.jobs import build_custom_job
from orbital_rebalancer.training.recipes import build_recipe
from orbital_rebalancer.training.round import build_broadcast, decode_broadcast
from orbital_rebalancer.training.server_state import initialize_state

pytestmark = pytest.mark.simulated

nn = pytest.importorskip("torch").nn


@pytest.fixture
def job(monkeypatch):
    def build_module(class_count):
        backbone = nn.Conv2d(3, 64, 4).requires_grad_(False)
        return nn.Sequential(
            backbone, nn.AdaptiveMaxPool2d(1), nn.Flatten(), nn.Linear(64, class_count)
        )

    monkeypatch.setitem(sys.modules, "user_models", SimpleNamespace(build=build_module))
    return build_custom_job({"training.model": "user_models:build", "planner.policy": "none"})


def test_only_a_round_with_a_new_trainer_sends_frozen_weights(job):
    recalls = np.full(job.initial_counts.shape[1], 0.1)
    cluster = InProcessCluster(job, evaluate=lambda parameters: recalls)
    cluster.run_until_epoch(5)
    holders, max_bits = set(), {}
    for record in cluster.read_records():
        if isinstance(record, Plan) and len((schedule := record.schedule).training):
            trainers = set(schedule.training["satellite"].tolist())
            assert schedule.recipe.omits_frozen == (trainers <= holders)
            holders |= trainers
            max_bits[schedule.recipe.omits_frozen] = schedule.hops["bits"].max()
    assert max_bits[True] < max_bits[False] / 3


def test_trainer_starts_from_the_same_model_without_frozen_weights_in_the_broadcast(job):
    model, recipe = job.trainer.model, build_recipe("soap", job.scenario.training)
    state = initialize_state(job.trainer.initialize(job.scenario.seed))
    expected, received = (
        decode_broadcast(
            model, each, build_broadcast(model.layout, state, each, job.initial_counts)
        )
        for each in (recipe, replace(recipe, omits_frozen=True))
    )
    assert np.array_equal(received.parameters, expected.parameters)
