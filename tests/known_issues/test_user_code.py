"""Open bugs in detecting that the user's code differs between hosts or is not deterministic."""

import random
import sys
from types import SimpleNamespace

import pytest
from cluster_support import HOST_COUNT
from known_issues.support import capture_error, guard_setup, mark_known_issue
from round_support import Fleet
from runs.test_indirect_imports import LATE_IMPORT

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


@mark_known_issue("hosts compare only the modules that their launchers have loaded")
def test_hosts_compare_a_module_that_only_the_job_imports(start_host, tmp_path):
    settings, launchers = {"training.algorithm": "entry:algorithm", "training.horizon_s": 50}, []
    for index in range(HOST_COUNT):
        (directory := tmp_path / f"code-{index}/library").mkdir(parents=True)
        (directory.parent / "entry.py").write_text(LATE_IMPORT)
        (directory / "optimizer.py").write_text(f"SCALE = {index}; open(__file__ + '.used', 'w')")
        launchers.append(start_host(index, settings, {"PYTHONPATH": str(directory.parent)}))
    for launcher in launchers:
        launcher.process.communicate(timeout=300)
    with guard_setup():
        assert list(tmp_path.glob("code-*/library/*.used"))
    assert 2 in [launcher.process.returncode for launcher in launchers]
