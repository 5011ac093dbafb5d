"""Open bugs that let a user's file or code change a result without an error."""

import json
import subprocess
import sys
import time
from types import SimpleNamespace

import pytest
from support.commands import COMMAND, TIMEOUT_S
from support.host_projects import start_hosts_with_file, wait_for_exit_statuses
from support.known_issues import guard_setup, is_refused, mark_known_issue
from support.rounds import Fleet
from support.table_jobs import RING_JOB, write_scenario
from support.user_projects import ALGORITHM

from orbital_rebalancer.scenario.schema import TrainingSettings
from orbital_rebalancer.training.recipes import build_recipe


@guard_setup()
def get_model_hash(*arguments):
    """Run a command, and return the hash of its model, or None if it refuses its input."""
    command = [*COMMAND, *map(str, arguments), "--json"]
    process = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_S)
    assert process.returncode in (0, 2), process.stderr
    return None if process.returncode else json.loads(process.stdout)["model_sha256"]


def run_project(directory, name, settings):
    path = write_scenario(directory, RING_JOB | settings)
    return get_model_hash("run", path, "--engine=in-process", "--output", directory / name)


def is_edit_refused_or_ignored(directory, settings, edit_file):
    """Compare the extensions of two equal runs, one before and one after edit_file()."""
    extension = "--set=training.horizon_s=60"
    with guard_setup():
        assert run_project(directory, "first", settings)
        assert run_project(directory, "second", settings)
        expected = get_model_hash("resume", directory / "first", extension)
        assert expected
    edit_file()
    return get_model_hash("resume", directory / "second", extension) in (None, expected)


@pytest.mark.processes
@mark_known_issue("a data file outside input_files is indistinguishable from a warm cache")
def test_edit_of_an_undeclared_data_file_is_refused_or_has_no_effect(tmp_path):
    (path := tmp_path / "learning_rate.txt").write_text("0.05")
    (tmp_path / "entry.py").write_text(ALGORITHM.replace("0.05", f"float(open('{path}').read())"))
    settings = {"training.algorithm": "entry:algorithm"}
    assert is_edit_refused_or_ignored(tmp_path, settings, lambda: path.write_text("0.01"))


@pytest.mark.processes
@mark_known_issue("hosts cannot tell whether the file belongs to the job or to one machine")
def test_hosts_refuse_a_different_undeclared_file(start_host, tmp_path):
    project = ALGORITHM + "open(__file__ + '.txt').read()", "entry.py.txt"
    with guard_setup():
        launchers = start_hosts_with_file(start_host, tmp_path, *project, ["0", "1", "2"])
        exit_statuses = wait_for_exit_statuses(launchers)
        assert 2 in exit_statuses or exit_statuses == [3, 0, 0], exit_statuses
    assert 2 in exit_statuses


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
        has_error = is_refused(train_model)
        assert has_error or draws
    assert has_error
