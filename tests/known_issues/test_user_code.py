"""Open bugs in detecting that the user's code has changed or is not deterministic."""

import sys
from types import SimpleNamespace

import numpy as np
import pytest
from cli_runner import run_command
from known_issues.support import capture_error, guard_setup, mark_known_issue
from round_support import Fleet
from runs.test_indirect_imports import write_project

from orbital_rebalancer.base.errors import InputError
from orbital_rebalancer.scenario.schema import TrainingSettings
from orbital_rebalancer.training.recipes import build_recipe

LATE_IMPORT = """
import importlib, os
from orbital_rebalancer.training.algorithms.registry import Algorithm, LocalSgd, ServerMomentum

LAUNCHER_PID = os.getpid()

class Client(LocalSgd):
    def __getattribute__(self, name):
        if os.getpid() != LAUNCHER_PID:
            importlib.import_module("library." + "optimizer")
        return super().__getattribute__(name)

algorithm = Algorithm(Client, ServerMomentum, {"learning_rate": 0.05})
"""


@mark_known_issue("only the modules that the launcher has loaded are recorded")
def test_resume_refuses_an_edited_module_that_the_job_imported_dynamically(tmp_path):
    with guard_setup():
        arguments = write_project(tmp_path, "")
        (tmp_path / "entry.py").write_text(LATE_IMPORT)
        (path := tmp_path / "library/optimizer.py").write_text("open(__file__ + '.used', 'w')")
        run_command("run", *arguments, "--set=training.horizon_s=20", exit_status=3)
        assert path.with_suffix(".py.used").exists()
    path.write_text("SCALE = 2")
    run_command("resume", tmp_path / "output", "--set=training.horizon_s=22", exit_status=2)


@mark_known_issue("the probe passes miss a rare branch")
def test_rare_draw_from_an_unseeded_generator_is_refused(monkeypatch):
    nn = pytest.importorskip("torch").nn
    generator, is_branch_taken, draws = np.random.default_rng(), False, []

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
