"""Open bugs in detecting that the user's code is not deterministic."""

import random
import sys
from types import SimpleNamespace

import pytest
from known_issues.support import capture_error, guard_setup, mark_known_issue
from round_support import Fleet

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.scenario.schema import TrainingSettings
from orbital_rebalancer.training.recipes import build_recipe


@mark_known_issue("the probe passes miss a rare branch")
def test_rare_draw_from_the_operating_system_is_refused(monkeypatch):
    nn = pytest.importorskip("torch").nn
    generator, is_branch_taken, draws = random.SystemRandom(), False, []

    class RareNoise(nn.Module):
        def forward(self, features):
            if not is_branch_taken:
                return features
            draws.append(generator.random())
            return features * draws[-1]

    def train_model():
        nonlocal is_branch_taken
        fleet = Fleet("user_models:build")
        is_branch_taken = True
        fleet.run_round(build_recipe("fedavg", TrainingSettings(update_bits=64)))

    def build_model():
        return nn.Sequential(nn.Flatten(), RareNoise(), nn.Linear(128, 3))

    monkeypatch.setitem(sys.modules, "user_models", SimpleNamespace(build=build_model))
    with guard_setup():
        error = capture_error(InputError, train_model)
        assert error or draws
    assert error
