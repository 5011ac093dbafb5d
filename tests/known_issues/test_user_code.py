"""Open bugs in detecting that the user's code has changed or is not deterministic."""

import json
import subprocess
import sys
import time
from types import SimpleNamespace

import pytest
from cli_runner import COMMAND, run_command
from cluster_support import get_outcome
from known_issues.support import capture_error, guard_setup, mark_known_issue
from round_support import Fleet
from runs.test_indirect_imports import ALGORITHM, extend_copy, write_project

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


@mark_known_issue("a data file outside input_files is indistinguishable from a warm cache")
def test_edit_of_an_undeclared_data_file_is_refused_or_has_no_effect(tmp_path):
    with guard_setup():
        arguments = write_project(tmp_path, "")
        (path := tmp_path / "learning_rate.txt").write_text("0.05")
        (tmp_path / "entry.py").write_text(
            ALGORITHM.replace("0.05", f"float(open('{path}').read())")
        )
        run_command("run", *arguments, exit_status=3)
        expected = extend_copy(directory := tmp_path / "output")
        path.write_text("0.01")
        command = [*COMMAND, "resume", directory, "--set=training.horizon_s=8", "--json"]
        process = subprocess.run(command, capture_output=True, timeout=600)
        assert process.returncode in (2, 3)
    assert process.returncode == 2 or get_outcome(json.loads(process.stdout)) == expected
