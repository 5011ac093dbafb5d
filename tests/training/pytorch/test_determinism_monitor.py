"""A rare branch that reads an unseeded source is refused only if it changes a result."""

import sys
from types import ModuleType

import numpy as np
import pytest
from support.rounds import Fleet

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.base.legacy_readers import select_readers
from orbital_rebalancer.scenario.schema import TrainingSettings
from orbital_rebalancer.training.recipes import build_recipe

pytest.importorskip("torch")

SOURCE = """
import datetime, importlib, os, random, uuid, torch
from time import perf_counter_ns
from torch import nn

is_branch_taken, pass_count = False, 0

def draw_imported_value():
    from late_generators import RNG
    return RNG.random()

class RareBranch(nn.Module):
    def forward(self, features):
        global pass_count
        pass_count += is_branch_taken
        return features + ({expression}) if is_branch_taken else features

def build_model():
    layers = nn.Linear(128, 8), nn.BatchNorm1d(8), nn.Dropout(), RareBranch(), nn.Linear(8, 3)
    return nn.Sequential(nn.Flatten(), *layers)
"""
UNSEEDED_EXPRESSIONS = [
    "random.SystemRandom().random()",
    "random.Random().random()",
    "random.Random(os.urandom(8)).random()",
    "random.Random(torch.Generator().seed()).random()",
    "random.Random(perf_counter_ns()).random()",
    "random.Random(datetime.datetime.now().microsecond).random()",
    "draw_imported_value()",
    "importlib.import_module('late_generators').RNG.random()",
]


@pytest.fixture
def build_fleet(monkeypatch, tmp_path):
    (tmp_path / "late_generators.py").write_text("import random\nRNG = random.Random(0)")
    monkeypatch.syspath_prepend(tmp_path)

    def build_fleet(expression):
        monkeypatch.setitem(sys.modules, "user_models", module := ModuleType("user_models"))
        exec(SOURCE.format(expression=expression), vars(module))
        fleet = Fleet("user_models:build_model")
        module.is_branch_taken = True
        return fleet

    yield build_fleet
    sys.modules.pop("late_generators", None)


def run_round(fleet, algorithm="fedavg"):
    return fleet.run_round(build_recipe(algorithm, TrainingSettings(update_bits=64))).parameters


# The first two values of random.Random(0) exceed 0.5, so the importing pass is reproduced.
@pytest.mark.parametrize("expression", [*UNSEEDED_EXPRESSIONS, "draw_imported_value() < 0.5"])
def test_rare_unseeded_value_in_training_is_refused(build_fleet, expression):
    fleet = build_fleet(expression)
    with pytest.raises(InputError, match=r"user_models:build_model.*different results"):
        run_round(fleet)


@pytest.mark.parametrize("expression", UNSEEDED_EXPRESSIONS)
def test_rare_unseeded_value_in_evaluation_is_refused(build_fleet, expression):
    fleet = build_fleet(f"torch.tensor([{expression} for _ in range(8)])")
    with pytest.raises(InputError, match="different results"):
        fleet.model.compute_logits(fleet.tiles[0])


@pytest.mark.parametrize("algorithm", ["fedavg", "kfac", "local_kfac"])
def test_unused_clock_and_entropy_change_no_result(build_fleet, algorithm):
    def train_model(expression):
        fleet = build_fleet(f"random.random() + {expression}")
        parameters = [run_round(fleet, algorithm) for _ in range(3)]
        return parameters, sys.modules["user_models"].pass_count

    expected, pass_count = train_model("0")
    parameters, repeated_pass_count = train_model("0 * perf_counter_ns() * uuid.uuid4().int")
    assert np.array_equal(parameters, expected)
    assert repeated_pass_count == 2 * pass_count


def test_started_run_is_not_refused(build_fleet):
    with select_readers(7):
        fleet = build_fleet(UNSEEDED_EXPRESSIONS[0])
    assert np.isfinite(run_round(fleet)).all()


def test_rare_use_of_a_coarse_clock_is_not_detected(build_fleet):
    """A documented limit: the repeated pass reads the same value."""
    assert np.isfinite(run_round(build_fleet("datetime.date.today().year // 1000"))).all()
    assert sys.modules["user_models"].pass_count > 0
