"""Open bugs in detecting that the user's code has changed or is not deterministic."""

import sys
import time
from types import SimpleNamespace

import pytest
from known_issues.support import capture_error, guard_setup, mark_known_issue
from round_support import Fleet

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.scenario.schema import TrainingSettings
from orbital_rebalancer.training.recipes import build_recipe


@mark_known_issue("a repeated pass reads the same value from a coarse clock")
def test_rare_use_of_a_coarse_clock_is_refused(monkeypatch):
    nn = pytest.importorskip("torch").nn
    is_branch_taken, draws = False, []

    class RareNoise(nn.Module):
        def forward(self, features):
            if not is_branch_taken:
                return features
            draws.append(time.gmtime().tm_year / 2000)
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
